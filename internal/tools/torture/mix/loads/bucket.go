package loads

// Loads move their history to the bucket that the nemesis serves.
const (
	BucketName   = "history"
	useBucketSQL = "ALTER SYSTEM SET shoal.archive = 's3://" + BucketName + "/shoal'"
)
