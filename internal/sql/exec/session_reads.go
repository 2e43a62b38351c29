package exec

// SessionReads holds the parts of a session's state that a query has read, each with the function that returns its current,
// comparable value.
type SessionReads map[any]func() any

// Watch returns a function that reports whether one of the values differs from its value now.
func (r SessionReads) Watch() (hasChanged func() bool) {
	values := make(map[any]any, len(r))
	for key, getValue := range r {
		values[key] = getValue()
	}
	return func() bool {
		for key, getValue := range r {
			if getValue() != values[key] {
				return true
			}
		}
		return false
	}
}

// RecordRoleRead adds the current user to SessionReads.
func (e *Environment) RecordRoleRead() {
	e.calls.roleReadCount++
	if e.SessionReads != nil {
		e.SessionReads[&e.Access] = func() any { return e.Access }
	}
}

// RecordIdentityRead is RecordPathRead for code whose result also depends on the privileges of the current user.
func (e *Environment) RecordIdentityRead() {
	e.calls.roleReadCount++
	e.RecordPathRead()
}

// RecordPathRead adds the current user and the search_path to SessionReads, for code that resolves names.
func (e *Environment) RecordPathRead() {
	if e.SessionReads != nil {
		e.SessionReads[&e.SearchPath] = e.getComparableIdentity
	}
}

// getComparableIdentity returns a value that differs for each current user and search_path.
func (e *Environment) getComparableIdentity() any {
	return [2]any{e.Access, e.Identity.GetSettings().SearchPathText}
}
