package wait

import "context"

type patientKey struct{}

// Patiently returns the context of a request whose client does not wait for it in order to send the next.
// It may be kept for some milliseconds, to share packets and syncs with others.
func Patiently(ctx context.Context) context.Context {
	return context.WithValue(ctx, patientKey{}, true)
}

// IsPatient reports whether ctx comes from Patiently.
func IsPatient(ctx context.Context) bool { return ctx.Value(patientKey{}) != nil }
