package version

// The formats that this source writes. Each reader takes all earlier ones.
const (
	// StoreFormat is that of a node's rows and readings.
	StoreFormat = 5
	// MetaFormat is that of the meta range's saved state.
	MetaFormat = 4
	// BackupFormat is that of a backup's manifest and parts.
	BackupFormat = 6
)

// Release is a row of the one table of formats and versions, which docs/operate/upgrading.md repeats.
type Release struct {
	Program
	Store, Meta, Backup int
}

// releases is in order, and ends with the one that this source builds. No row changes once its release is out.
// Those before 0.4.0 have no cluster version, and run only beside themselves.
var releases = [...]Release{
	{Program{"0.1.0", 0, 0}, 2, 2, 1},
	{Program{"0.2.0", 0, 0}, 3, 3, 2},
	{Program{"0.3.0", 0, 0}, 4, 3, 3},
	{Program{"0.4.0", V5, V5}, 5, 4, 4},
	{Program{"0.5.0", V5, V6}, 5, 4, 5},
	{Program{"0.6.0", V6, V7}, 5, 4, 5},
	{Program{"0.7.0", V7, V8}, StoreFormat, MetaFormat, BackupFormat},
}

// Own returns the program that is running.
func Own() Program { return releases[len(releases)-1].Program }
