// Package settings holds PostgreSQL's run-time parameters, as immutable values that a transaction can roll back by
// restoring a pointer.
package settings

import (
	"iter"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// maxTotalSize bounds the names and values that one session has set, in bytes.
const maxTotalSize = 256 << 10

// customNamePattern matches identifiers that are separated by dots.
var customNamePattern = regexp.MustCompile(`^[A-Za-z_[:^ascii:]][\w$[:^ascii:]]*(\.[A-Za-z_[:^ascii:]][\w$[:^ascii:]]*)+$`)

// Values is an immutable assignment of all parameters. The exported fields are the parsed forms of those that change
// the server's behavior.
type Values struct {
	// SearchPath may contain "$user". SearchPathText is its source, and identifies it.
	SearchPath     []string
	SearchPathText string
	Location       *time.Location
	IntervalStyle  types.IntervalStyle
	// FloatDigitReduction is as in types.Settings.
	FloatDigitReduction int
	// A zero timeout is disabled.
	StatementTimeout, LockTimeout, IdleInTransactionTimeout, IdleSessionTimeout time.Duration

	IsReadOnlyByDefault bool
	// RoleName is the parameter Role. The session resolves and authorizes it in each version of its catalog.
	RoleName string
	// SessionUserName is the parameter SessionAuthorization, and empty for the role that has logged in. It is authorized like RoleName.
	SessionUserName string
	// RejectsPolicies is set while row_security is off.
	RejectsPolicies bool
	// minMessageLevel indexes messageLevels.
	minMessageLevel int

	// assigned holds the text of each parameter that was set, by lowercase name.
	assigned  map[string]string
	totalSize int
}

// entryOverhead is what an assignment adds to totalSize, besides its name and text.
const entryOverhead = 32

// Defaults has no parameter set.
var Defaults = makeDefaults()

func makeDefaults() *Values {
	values := &Values{}
	for _, parameter := range definitions {
		if parameter.assign != nil {
			// A test verifies that each default is valid.
			_, _ = parameter.assign(values, parameter.name, parameter.defaultText)
		}
	}
	return values
}

// Get returns a parameter as SHOW prints it, or false if none has the name.
func (v *Values) Get(name string) (string, bool) {
	name = NormalizeName(name)
	if text, ok := v.assigned[name]; ok {
		return text, true
	}
	if parameter := definitionsByName[name]; parameter != nil {
		return parameter.defaultText, true
	}
	return "", false
}

// With returns a copy of v in which the named parameter has the value text. A name with a dot creates a parameter.
func (v *Values) With(name, text string) (*Values, error) { return v.withNext(v, name, text) }

// withNext is With for one of a series of assignments that began at first, which alone may be shared. The series copies the
// map only once, so that its time is linear.
func (v *Values) withNext(first *Values, name, text string) (*Values, error) {
	updated, key := *v, NormalizeName(name)
	switch parameter := definitionsByName[key]; {
	case parameter == nil && !strings.Contains(strings.Trim(name, "."), "."):
		return nil, NewUnknownError(name)
	case parameter == nil && (!customNamePattern.MatchString(name) || strings.HasPrefix(key, "plpgsql.") || strings.HasPrefix(key, "pg_trgm.")):
		return nil, sqlstate.Errorf(sqlstate.InvalidName, `invalid configuration parameter name "%s"`, name)
	case parameter != nil && parameter.assign == nil:
		return nil, sqlstate.Errorf(sqlstate.CantChangeRuntimeParam, `parameter "%s" cannot be changed`, parameter.name)
	case parameter != nil:
		var err error
		if text, err = parameter.assign(&updated, parameter.name, text); err != nil {
			return nil, err
		}
	}
	previous, exists := v.Get(key)
	if exists && previous == text {
		return v, nil
	}
	if _, isAssigned := v.assigned[key]; isAssigned {
		updated.totalSize -= entryOverhead + len(key) + len(previous)
	}
	if updated.totalSize += entryOverhead + len(key) + len(text); updated.totalSize > maxTotalSize {
		return nil, sqlstate.Errorf(sqlstate.ProgramLimitExceeded,
			`parameter "%s" exceeds the limit of %d bytes for a session's parameters`, name, maxTotalSize).MarkRestriction()
	}
	if v == first {
		updated.assigned = make(map[string]string, len(v.assigned)+1)
		maps.Copy(updated.assigned, v.assigned)
	}
	updated.assigned[strings.Clone(key)] = strings.Clone(text)
	return &updated, nil
}

// WithRoles returns a copy of v with the given SessionUserName and RoleName.
func (v *Values) WithRoles(sessionUserName, roleName string) (*Values, error) {
	if v.SessionUserName != sessionUserName {
		v = new(*v)
		v.SessionUserName = strings.Clone(sessionUserName)
	}
	return v.With(Role, roleName)
}

// WithCustomNamesOf returns v with an empty value for each custom parameter that only other has, as far as they fit.
func (v *Values) WithCustomNamesOf(other *Values) *Values {
	if v == other {
		return v
	}
	var names []string
	for name := range other.assigned {
		if _, exists := v.assigned[name]; !exists && definitionsByName[name] == nil {
			names = append(names, name)
		}
	}
	if len(names) == 0 {
		return v
	}
	slices.Sort(names)
	updated := *v
	updated.assigned = make(map[string]string, len(v.assigned)+len(names))
	maps.Copy(updated.assigned, v.assigned)
	for _, name := range names {
		if size := entryOverhead + len(name); updated.totalSize+size <= maxTotalSize {
			updated.assigned[name], updated.totalSize = "", updated.totalSize+size
		}
	}
	return &updated
}

// HasValuesOf reports whether each parameter has the same text in v and other. An undefined one counts as empty.
func (v *Values) HasValuesOf(other *Values) bool { return v == other || v.matchValues(other, true) }

// HasBuiltinValuesOf reports whether v differs from other at most in custom parameters.
func (v *Values) HasBuiltinValuesOf(other *Values) bool { return v.matchValues(other, false) }

func (v *Values) matchValues(other *Values, includesCustom bool) bool {
	if v.SessionUserName != other.SessionUserName {
		return false
	}
	for _, assigned := range []map[string]string{v.assigned, other.assigned} {
		for name := range assigned {
			text, _ := v.Get(name)
			if otherText, _ := other.Get(name); text != otherText && (includesCustom || definitionsByName[name] != nil) {
				return false
			}
		}
	}
	return true
}

// GetMemorySize estimates the heap bytes of the assignments.
func (v *Values) GetMemorySize() int {
	const mapEntrySize, pathItemSize = 48, 16
	return v.totalSize + mapEntrySize*len(v.assigned) + pathItemSize*len(v.SearchPath)
}

// WithAssignments is With for each name=value of a list.
func (v *Values) WithAssignments(assignments []string) (_ *Values, err error) {
	first := v
	for i := 0; i < len(assignments) && err == nil; i++ {
		name, text, _ := strings.Cut(assignments[i], "=")
		v, err = v.withNext(first, name, text)
	}
	return v, err
}

// WithValidAssignments is WithAssignments that skips the invalid ones, which an earlier version may have stored.
func (v *Values) WithValidAssignments(assignments []string) *Values {
	first := v
	for _, assignment := range assignments {
		name, text, _ := strings.Cut(assignment, "=")
		if updated, err := v.withNext(first, name, text); err == nil {
			v = updated
		}
	}
	return v
}

// AllowsNotice reports whether client_min_messages lets the client receive a notice of the given severity.
func (v *Values) AllowsNotice(severity string) bool {
	level := slices.Index(messageLevels, strings.Replace(strings.ToLower(severity), "debug", "debug1", 1))
	return level < 0 || level >= v.minMessageLevel
}

// ListChanges yields the name and value of each parameter that the protocol reports and that differs from previous,
// or of all of them if previous is nil.
func (v *Values) ListChanges(previous *Values) iter.Seq2[string, string] {
	return func(yield func(string, string) bool) {
		for _, name := range reportedNames {
			text, _ := v.Get(name)
			if previous != nil {
				if previousText, _ := previous.Get(name); previousText == text {
					continue
				}
			}
			if !yield(name, text) {
				return
			}
		}
	}
}

// ListNames returns the names of the built-in parameters, in alphabetical order.
func ListNames() []string {
	names := slices.Sorted(maps.Keys(definitionsByName))
	for index, key := range names {
		names[index] = definitionsByName[key].name
	}
	return names
}

// GetCanonicalName returns a parameter's name in the case that SHOW prints.
func GetCanonicalName(name string) string {
	if parameter := definitionsByName[NormalizeName(name)]; parameter != nil {
		return parameter.name
	}
	return name
}

// Encode returns the assignments of v, for Decode. Equal values have equal encodings.
func (v *Values) Encode() string {
	var encoded strings.Builder
	for _, name := range slices.Sorted(maps.Keys(v.assigned)) {
		encoded.WriteString(name + "\x00" + v.assigned[name] + "\x00")
	}
	return encoded.String()
}

// Decode returns the values of a result of Encode. No name or value contains a NUL.
func Decode(encoded string) (values *Values, err error) {
	values = Defaults
	for parts := strings.Split(encoded, "\x00"); len(parts) > 1 && err == nil; parts = parts[2:] {
		values, err = values.withNext(Defaults, parts[0], parts[1])
	}
	return values, err
}

// NormalizeName returns the form in which names of settings are compared. It keeps its frame, because the watchdog can interrupt
// this package and not its callers.
//
//go:noinline
func NormalizeName(name string) string { return strings.ToLower(name) }
