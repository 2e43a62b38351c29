package settings

import (
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/baltra/baltradb/internal/sqlstate"
)

func newInvalidValueError(name, text string) *sqlstate.Error {
	return sqlstate.Errorf(sqlstate.InvalidParameterValue, `invalid value for parameter "%s": "%s"`, name, text)
}

func assignText(_ *Values, _, text string) (string, error) { return text, nil }

// ParseBoolean parses the value of the named Boolean parameter.
func ParseBoolean(name, text string) (bool, error) {
	switch word := strings.ToLower(text); {
	case word == "":
	case word == "1", word == "on", strings.HasPrefix("true", word), strings.HasPrefix("yes", word):
		return true, nil
	case word == "0", word == "of", word == "off", strings.HasPrefix("false", word), strings.HasPrefix("no", word):
		return false, nil
	}
	return false, sqlstate.Errorf(sqlstate.InvalidParameterValue, `parameter "%s" requires a Boolean value`, name)
}

// FormatBoolean returns a Boolean as SHOW prints it.
func FormatBoolean(value bool) string {
	if value {
		return "on"
	}
	return "off"
}

func assignBoolean(_ *Values, name, text string) (string, error) {
	value, err := ParseBoolean(name, text)
	return FormatBoolean(value), err
}

func assignEnum(choices ...string) assignFunc {
	return func(_ *Values, name, text string) (string, error) {
		if choice := strings.ToLower(text); slices.Contains(choices, choice) {
			return choice, nil
		}
		return "", newInvalidValueError(name, text).WithHint("Available values: %s.", strings.Join(choices, ", "))
	}
}

// restrict rejects the values that are valid in PostgreSQL but not among supported.
func restrict(assign assignFunc, supported ...string) assignFunc {
	return func(values *Values, name, text string) (string, error) {
		text, err := assign(values, name, text)
		if err == nil && !slices.Contains(supported, text) {
			return "", sqlstate.Unsupportedf(`%s "%s"`, name, text)
		}
		return text, err
	}
}

func assignFloatDigits(values *Values, name, text string) (string, error) {
	digitCount, err := strconv.Atoi(strings.TrimSpace(text))
	if err != nil {
		return "", newInvalidValueError(name, text)
	}
	if digitCount < -15 || digitCount > 3 {
		return "", sqlstate.Errorf(sqlstate.InvalidParameterValue,
			`%d is outside the valid range for parameter "%s" (-15 .. 3)`, digitCount, name)
	}
	values.FloatDigitReduction = max(0, 1-digitCount)
	return strconv.Itoa(digitCount), nil
}

type timeUnit struct {
	suffix   string
	duration time.Duration
}

// timeUnits is in descending order.
var timeUnits = []timeUnit{
	{"d", 24 * time.Hour}, {"h", time.Hour}, {"min", time.Minute}, {"s", time.Second}, {"ms", time.Millisecond},
	{"us", time.Microsecond}, {"", time.Millisecond},
}

func assignTimeout(getField func(*Values) *time.Duration) assignFunc {
	return func(values *Values, name, text string) (string, error) {
		trimmed := strings.TrimSpace(text)
		digits := strings.TrimRight(trimmed, "abcdefghijklmnopqrstuvwxyz")
		unitIndex := slices.IndexFunc(timeUnits, func(unit timeUnit) bool { return unit.suffix == trimmed[len(digits):] })
		number, err := strconv.ParseFloat(strings.TrimSpace(digits), 64)
		if err != nil || unitIndex < 0 || math.IsNaN(number) {
			return "", newInvalidValueError(name, text)
		}
		milliseconds := math.RoundToEven(number * float64(timeUnits[unitIndex].duration) / float64(time.Millisecond))
		if milliseconds < 0 || milliseconds > math.MaxInt32 {
			return "", sqlstate.Errorf(sqlstate.InvalidParameterValue,
				`%.0f ms is outside the valid range for parameter "%s" (0 ms .. %d ms)`, milliseconds, name, math.MaxInt32)
		}
		timeout := time.Duration(milliseconds) * time.Millisecond
		*getField(values) = timeout
		return formatTimeout(timeout), nil
	}
}

// formatTimeout uses the largest unit that divides timeout.
func formatTimeout(timeout time.Duration) string {
	for _, unit := range timeUnits {
		if timeout != 0 && timeout%unit.duration == 0 {
			return strconv.FormatInt(int64(timeout/unit.duration), 10) + unit.suffix
		}
	}
	return "0"
}

func assignSearchPath(values *Values, name, text string) (string, error) {
	text = strings.Clone(text)
	values.SearchPath, values.SearchPathText = nil, text
	for remaining := strings.TrimSpace(text); remaining != ""; {
		schemaName, rest, ok := cutIdentifier(remaining)
		rest, hasComma := strings.CutPrefix(strings.TrimSpace(rest), ",")
		if remaining = strings.TrimSpace(rest); !ok || hasComma == (remaining == "") {
			return "", newInvalidValueError(name, text).WithDetail("List syntax is invalid.")
		}
		values.SearchPath = append(values.SearchPath, schemaName)
	}
	return text, nil
}

// cutIdentifier splits text after its first, possibly quoted, list element.
func cutIdentifier(text string) (identifier, rest string, ok bool) {
	if text[0] != '"' {
		length := strings.IndexAny(text, ", \t\r\n")
		if length < 0 {
			length = len(text)
		}
		return strings.ToLower(text[:length]), text[length:], length > 0
	}
	for index := 1; index < len(text); index++ {
		if strings.HasPrefix(text[index:], `""`) {
			index++
		} else if text[index] == '"' {
			return strings.ReplaceAll(text[1:index], `""`, `"`), text[index+1:], true
		}
	}
	return "", "", false
}
