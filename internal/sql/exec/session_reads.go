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
