package sql

// IsConfirmedBy reports whether home has shown, in a confirmed reply to the last request of session, that the login is still valid.
// It is false for a role and for the operator, whose verifiers the digest does not cover.
func (l *Login) IsConfirmedBy(session *Session) bool {
	digest := session.runner.GetLoginDigest()
	return l.roleName == "" && digest != 0 && digest == l.header.ComputeLoginDigest()
}
