package sql

// IsConfirmedBy reports whether home has shown, in a confirmed reply to the last request of session, that the login is still valid.
// It is false for a user whose verifier is not in the header's field for the owner, because the login has then replaced that field.
func (l *Login) IsConfirmedBy(session *Session) bool {
	digest := session.runner.GetLoginDigest()
	return digest != 0 && digest == l.header.ComputeLoginDigest()
}
