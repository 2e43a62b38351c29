package kv

// PendingUpload is a commit whose upload may take longer than the backup's promised lag, so that Database.WaitForUpload must
// precede its acknowledgment. The zero value needs no wait.
type PendingUpload struct {
	Version Version
	// Size is that of the writes. Unless IsRequired is set, there is no wait if the next upload is expected to be in time.
	Size       int
	IsRequired bool
}
