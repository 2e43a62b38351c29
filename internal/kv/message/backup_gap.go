package message

// MarkBackupGap makes a database's backup continue with a new base image, because its rows change outside the change log.
// It also sets kv.Header.RecoveryVersion.
type MarkBackupGap struct{ noFields }

// GetType implements Body.
func (*MarkBackupGap) GetType() Type { return TypeMarkBackupGap }
