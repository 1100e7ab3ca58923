package mqtt

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shoal/internal/system/durable"
)

const sessionFile, stateVersion = "session", 1

// session is what a subscriber remembers of its session at one broker, in a folder that it locks. Only Sparkplug keeps readings there: see unsaved.go.
// It belongs to Run's goroutine.
type session struct {
	ClientID string
	// Flags is the digest of its last run's, from which a new session's id is made. It is empty if --client-id has always named it.
	Flags   string
	Cluster string
	// HostID is empty unless the format is Sparkplug.
	HostID               string
	Topics, FormerTopics []string
	// Unsaved has the former topics whose queue no run has saved to its end.
	Unsaved []string `json:",omitzero"`
	// Filters has all that the broker may have for it. Settled has those that it surely has.
	Filters, Settled []string
	// AwaitsResend says that messages may have been left in flight at a broker of MQTT 3.1.1.
	AwaitsResend bool
	// HasOverlap says that the broker may have been given filters beside outdated ones that they overlap.
	HasOverlap bool `json:",omitzero"`
	// MayHaveGiven says that the broker may have filters that overlap, just as they were given, from a subscriber that kept no state.
	MayHaveGiven bool `json:",omitzero"`
	// Proven is the digest of the last flags that were known to be right.
	Proven string `json:",omitzero"`

	dir string
	// lock is nil if nothing can be remembered.
	lock      *os.File
	log       *slog.Logger
	hasWarned bool
	// isSameCluster says that the last run wrote to this one.
	isSameCluster bool
}

func digest(parts ...any) string {
	return fmt.Sprintf("%.8x", sha256.Sum256(fmt.Append(nil, parts...)))
}

// newID keeps the subscribers of two clusters apart, or each would get only some of the messages.
func newID(flags, cluster string) string { return "shoal-" + digest(flags, cluster) }

// openSession finds the session that a run goes on with, or makes one.
func openSession(config *Config, t *topics, cluster string) (*session, error) {
	flags := "shoal-" + digest(config.Format, config.Topics, config.Table, config.Names, config.HostID)
	wanted := session{ClientID: config.ClientID, Cluster: cluster, Filters: t.wanted}
	if config.Format == "sparkplug" {
		wanted.HostID = config.HostID
	}
	if config.StateDir == "" {
		wanted.ClientID = cmp.Or(wanted.ClientID, newID(flags, cluster))
		return &wanted, nil
	}
	parent := brokerDir(config.StateDir, config.Broker)
	if wanted.ClientID == "" {
		// Subscribers that start together choose in turn, so that only one takes a stopped one's session.
		all := session{dir: parent}
		if os.MkdirAll(parent, 0o700) == nil && all.acquire(0) == nil {
			defer all.close()
		}
		wanted.Flags = flags
		if err := wanted.chooseID(parent); err != nil {
			return nil, err
		}
	}
	s := &session{dir: filepath.Join(parent, digest(wanted.ClientID)), log: config.Log}
	s.warn(cmp.Or(os.MkdirAll(s.dir, 0o700), s.acquire(syscall.LOCK_NB)))
	if !s.read(sessionFile, s) {
		s.MayHaveGiven = len(t.subscribed) < len(t.wanted)
	} else if s.HostID == "" && wanted.HostID != "" {
		s.close()
		return nil, fmt.Errorf("the broker may hold messages for --client-id %s, which --format sparkplug would discard; give another", s.ClientID)
	}
	if s.isSameCluster = s.sharesCluster(&wanted); !s.isSameCluster {
		s.Settled = nil
	}
	isCurrent := func(topic string) bool { return slices.Contains(config.Topics, topic) }
	s.FormerTopics = slices.DeleteFunc(slices.Concat(s.Topics, s.FormerTopics), isCurrent)
	s.Unsaved = slices.DeleteFunc(slices.Concat(s.Topics, s.Unsaved), isCurrent)
	s.Filters = slices.Compact(slices.Sorted(slices.Values(slices.Concat(s.Filters, t.wanted, t.subscribed))))
	s.ClientID, s.Flags, s.Cluster, s.HostID, s.Topics = wanted.ClientID, cmp.Or(wanted.Flags, s.Flags), cluster, wanted.HostID, config.Topics
	s.store()
	return s, nil
}

// chooseID takes the id that the same flags had last, or else that of a subscriber which has stopped and had some of the same topics.
func (s *session) chooseID(parent string) error {
	var taken, heirless, foreign []string
	folders, _ := os.ReadDir(parent) // A failure shows when the session's own folder is made.
	for _, folder := range folders {
		other := session{dir: filepath.Join(parent, folder.Name())}
		if other.read(sessionFile, &other); other.Flags == s.Flags && s.sharesCluster(&other) {
			s.ClientID = other.ClientID
			return nil
		}
		taken = append(taken, other.ClientID)
		sharesTopics := slices.ContainsFunc(s.Filters, func(filter string) bool { return fitsAny(other.Filters, filter) })
		if other.Flags == "" || other.HostID != s.HostID || !sharesTopics || other.acquire(syscall.LOCK_NB) != nil {
			continue
		}
		if other.close(); s.sharesCluster(&other) {
			heirless = append(heirless, other.ClientID)
		} else if other.Flags == s.Flags && s.HostID == "" {
			foreign = append(foreign, other.ClientID)
		}
	}
	if len(heirless) == 0 && len(foreign) > 0 {
		return fmt.Errorf("these flags last saved in another cluster, for which the broker may hold messages; give --client-id %s if this cluster takes that one's place, or else a new --client-id", foreign[0])
	}
	switch len(heirless) {
	case 0:
		for s.ClientID = newID(s.Flags, s.Cluster); slices.Contains(taken, s.ClientID); {
			s.ClientID = "shoal-" + digest(s.ClientID)
		}
	case 1:
		s.ClientID = heirless[0]
	default:
		return fmt.Errorf("the broker may hold messages of these topics for each of %q; let each save them with its own flags, and then name one with --client-id", heirless)
	}
	return nil
}

func (s *session) sharesCluster(other *session) bool {
	return s.Cluster == other.Cluster || s.Cluster == "" || other.Cluster == ""
}

// acquire locks the folder. It waits for that, unless the mode is LOCK_NB.
func (s *session) acquire(mode int) error {
	lock, err := os.Open(s.dir)
	if err != nil {
		return err
	}
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX|mode); err != nil {
		return errors.Join(fmt.Errorf("another subscriber has the same --client-id: %w", err), lock.Close())
	}
	s.lock = lock
	return nil
}

func (s *session) close() {
	if s.lock != nil {
		// A process that is being started shares the open file, so closing alone might not end the lock.
		_, _ = syscall.Flock(int(s.lock.Fd()), syscall.LOCK_UN), s.lock.Close()
	}
}

// outdatedFilters returns those that the broker may have, and should not.
func (s *session) outdatedFilters(t *topics) []string {
	return slices.DeleteFunc(slices.Clone(s.Filters), func(filter string) bool { return slices.Contains(t.subscribed, filter) })
}

// settle notes that the broker has just these filters, and has sent their retained messages.
func (s *session) settle(filters []string) {
	if !slices.Equal(s.Settled, filters) || !slices.Equal(s.Filters, filters) || len(s.Unsaved) > 0 {
		s.Filters, s.Settled, s.Unsaved, s.HasOverlap, s.MayHaveGiven = filters, filters, nil, false, false
		s.store()
	}
}

// unsettle notes that the broker has lost the session.
func (s *session) unsettle() {
	if s.Settled != nil || s.MayHaveGiven {
		s.Settled, s.MayHaveGiven = nil, false
		s.store()
	}
}

func (s *session) prove(flags string) {
	if s.Proven != flags {
		s.Proven = flags
		s.store()
	}
}

func (s *session) awaitResend(awaits bool) {
	if s.AwaitsResend != awaits {
		s.AwaitsResend = awaits
		s.store()
	}
}

func (s *session) file(name string) durable.File {
	return durable.File{FS: vfs.Default, Path: filepath.Join(s.dir, name), Version: stateVersion}
}

// read reports whether a file is there and sound. One that is not only leaves the subscriber as on its first run.
func (s *session) read(name string, into any) bool {
	contents, err := s.file(name).Read()
	return err == nil && json.Unmarshal(contents, into) == nil
}

func (s *session) store() {
	if s.lock != nil {
		s.warn(s.keep(sessionFile, s))
	}
}

// keep writes a file, and waits for the disk.
func (s *session) keep(name string, value any) error {
	contents, _ := json.Marshal(value)
	return s.file(name).Write(contents)
}

// write replaces some files. They change with every post, so it does not wait for the disk.
func (s *session) write(files map[string][]byte) {
	if s.lock == nil {
		return
	}
	for name, contents := range files {
		file := s.file(name)
		err := os.WriteFile(file.Path+".new", file.Encode(contents), 0o600)
		if err == nil {
			err = os.Rename(file.Path+".new", file.Path)
		}
		s.warn(err)
	}
}

func (s *session) warn(err error) {
	if err != nil && !s.hasWarned {
		s.hasWarned = true
		s.log.Warn("the next run will not know this one's session; give --state-dir", "error", err)
	}
}
