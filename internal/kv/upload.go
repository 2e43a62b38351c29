package kv

// PendingUpload is a commit whose upload may take longer than the backup's promised lag, so that Database.WaitForUpload must
// precede its acknowledgment. The zero value needs no wait.
type PendingUpload struct {
	Version Version
	// IsRequired makes the wait last even if the upload is expected in time.
	IsRequired bool
}
