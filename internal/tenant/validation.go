package tenant

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"strings"
)

// ErrInvalidArgument is wrapped by the errors for an invalid name, password or budget.
var ErrInvalidArgument = errors.New("invalid argument")

// NamePattern is the regular expression that a database name matches.
const NamePattern = `^[a-z0-9_][a-z0-9_-]{0,62}$`

const (
	maxPasswordLength = 1024
	// maxRequestUnits keeps a budget in nanoseconds far from overflowing an int64.
	maxRequestUnits = 1_000_000_000_000
	maxStorageSize  = 1 << 60
)

var nameExpression = regexp.MustCompile(NamePattern)

// IsValidName reports whether a database can have the name. Check it before passing a client's input to kv.Cluster.
func IsValidName(name string) bool { return nameExpression.MatchString(name) }

func validateName(parameter, name string) error {
	if !IsValidName(name) {
		return fmt.Errorf("%w: %s %.80q does not match %s", ErrInvalidArgument, parameter, name, NamePattern)
	}
	return nil
}

func validatePassword(parameter string, password *string, minLength int) error {
	switch {
	case password == nil:
		return nil
	case len(*password) < minLength || len(*password) > maxPasswordLength:
		return fmt.Errorf("%w: %s has %d bytes, expected %d to %d", ErrInvalidArgument, parameter, len(*password), minLength, maxPasswordLength)
	case strings.ContainsRune(*password, 0):
		return fmt.Errorf("%w: %s contains a NUL character", ErrInvalidArgument, parameter)
	case hasLongCombiningSequence(*password):
		return fmt.Errorf("%w: %s has more than 30 consecutive combining characters", ErrInvalidArgument, parameter)
	}
	return nil
}

func (s Settings) validate() error {
	return cmp.Or(
		validatePassword("password", s.Password, 1),
		validatePassword("read_only_password", s.ReadOnlyPassword, 0),
		validateLimit("ru_per_second", s.RUPerSecond, 1, maxRequestUnits),
		validateLimit("burst_ru", s.BurstRU, 1, maxRequestUnits),
		validateLimit("storage_bytes", s.MaxStorageSize, 1, maxStorageSize),
		validateLimit("max_ru_per_second", s.MaxRUPerSecond, 0, maxRequestUnits),
		validateLimit("autoscale_ru_per_day", s.AutoscaleRUPerDay, 0, maxRequestUnits),
	)
}

func validateLimit(parameter string, value *int64, minimum, maximum int64) error {
	if value != nil && (*value < minimum || *value > maximum) {
		return fmt.Errorf("%w: %s is %d, expected %d to %d", ErrInvalidArgument, parameter, *value, minimum, maximum)
	}
	return nil
}
