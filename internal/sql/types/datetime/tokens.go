package datetime

import (
	"errors"
	"math"
	"strconv"
	"strings"

	"github.com/baltra/baltradb/internal/sql/types/collation"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// The causes of a failure to parse, which describeError turns into SQL errors.
var (
	errSyntax       = errors.New("invalid syntax")
	errFieldRange   = errors.New("field out of range")
	errMonthOrDay   = errors.New("month or day out of range")
	errOffsetRange  = errors.New("offset out of range")
	errIntervalSize = errors.New("interval field out of range")
)

func describeError(err error, typeName, text string) error {
	switch {
	case errors.Is(err, errSyntax):
		return sqlstate.Errorf(sqlstate.InvalidDatetimeFormat, `invalid input syntax for type %s: "%s"`, typeName, text)
	case errors.Is(err, errFieldRange):
		return NewFieldRangeError(text)
	case errors.Is(err, errMonthOrDay):
		return NewFieldRangeError(text).WithHint(`Perhaps you need a different "datestyle" setting.`)
	case errors.Is(err, errOffsetRange):
		return sqlstate.Errorf(sqlstate.InvalidTimeZoneDisplacementValue,
			`time zone displacement out of range: "%s"`, text)
	case errors.Is(err, errIntervalSize):
		return sqlstate.Errorf(sqlstate.IntervalFieldOverflow, `interval field value out of range: "%s"`, text)
	}
	return err
}

// NewFieldRangeError returns the error for input such as February 30.
func NewFieldRangeError(text string) *sqlstate.Error {
	return sqlstate.Errorf(sqlstate.DatetimeFieldOverflow, `date/time field value out of range: "%s"`, text)
}

type tokenKind uint8

const (
	tokenNumber tokenKind = iota // 12, 1.5
	tokenTime                    // 12:30:00.5
	tokenDate                    // 2024-01-02, jan-02-2024, and zone names such as europe/paris
	tokenSigned                  // +05:30, -1.5
	tokenWord                    // january, -infinity
)

type token struct {
	kind tokenKind
	text string // In lower case.
}

const (
	digitCharacters  = "0123456789"
	letterCharacters = "abcdefghijklmnopqrstuvwxyz"
	maxTokenCount    = 25
	maxInputLength   = 400
)

func isDigit(character byte) bool  { return character >= '0' && character <= '9' }
func isLetter(character byte) bool { return character >= 'a' && character <= 'z' }

// skipAny returns the index of the first byte from start on that is not in characters. Digits come first in them.
func skipAny(text string, start int, characters string) int {
	allowsDigits := characters[0] == '0'
	for start < len(text) && (allowsDigits && isDigit(text[start]) || strings.IndexByte(characters, text[start]) >= 0) {
		start++
	}
	return start
}

// getByte returns text[index], or 0 past the end.
func getByte(text string, index int) byte {
	if index < len(text) {
		return text[index]
	}
	return 0
}

// appendTokens splits text at the boundaries that PostgreSQL uses. Punctuation between tokens is ignored.
func appendTokens(tokens []token, text string) ([]token, error) {
	if len(text) > maxInputLength {
		return nil, errSyntax
	}
	text = collation.C.ToLower(text)
	for text != "" {
		var kind tokenKind
		var length int
		switch first := text[0]; {
		case isDigit(first):
			kind, length = scanDigits(text)
		case first == '.':
			kind, length = tokenNumber, skipAny(text, 1, digitCharacters)
		case isLetter(first):
			kind, length = scanLetters(text)
		case first == '+' || first == '-':
			if start := skipAny(text, 1, " \t\n\r"); start > 1 {
				text = text[:1] + text[start:]
			}
			kind, length = tokenWord, skipAny(text, 1, letterCharacters)
			if isDigit(getByte(text, 1)) {
				kind, length = tokenSigned, skipAny(text, 1, digitCharacters+":.-")
			}
		case first < 0x7f:
			text = text[1:]
			continue
		default:
			return nil, errSyntax
		}
		if len(tokens) == maxTokenCount {
			return nil, errSyntax
		}
		tokens, text = append(tokens, token{kind, text[:length]}), text[length:]
	}
	return tokens, nil
}

func scanDigits(text string) (tokenKind, int) {
	end := skipAny(text, 0, digitCharacters)
	switch delimiter := getByte(text, end); delimiter {
	case ':':
		return tokenTime, skipAny(text, end, digitCharacters+":.")
	case '-', '/', '.':
		if !isDigit(getByte(text, end+1)) {
			if delimiter == '.' && !isLetter(getByte(text, end+1)) {
				return tokenNumber, end + 1
			}
			return tokenDate, skipAny(text, end, digitCharacters+letterCharacters+string(delimiter))
		}
		end = skipAny(text, end+1, digitCharacters)
		if getByte(text, end) == delimiter {
			for getByte(text, end) == delimiter || isDigit(getByte(text, end)) {
				end++
			}
		} else if delimiter == '.' {
			return tokenNumber, end
		}
		return tokenDate, end
	}
	return tokenNumber, end
}

func scanLetters(text string) (tokenKind, int) {
	end := skipAny(text, 0, letterCharacters)
	next := getByte(text, end)
	if next == '-' || next == '/' || next == '.' || (next == '+' || isDigit(next)) && !isKeyword(text[:end]) {
		return tokenDate, skipAny(text, end, digitCharacters+letterCharacters+"+-/_.:")
	}
	return tokenWord, end
}

// isKeyword reports whether word stays a token of its own when a digit follows, as in 1h30m or t10:00.
func isKeyword(word string) bool {
	switch word {
	case "am", "pm", "ad", "bc", "at", "on":
		return true
	}
	return len(word) == 1 && strings.Contains("tjdhmsy", word) || lookupMonth(word) != 0 || lookupName(DayNames, word) != 0
}

// parseField parses an unsigned number of at most 31 bits.
func parseField(text string) (int, error) {
	if text == "" || skipAny(text, 0, digitCharacters) != len(text) {
		return 0, errSyntax
	}
	value, err := strconv.ParseInt(text, 10, 32)
	if err != nil {
		return 0, errFieldRange
	}
	return int(value), nil
}

// parseFraction parses the digits after a decimal point.
func parseFraction(digits string) (float64, error) {
	if skipAny(digits, 0, digitCharacters) != len(digits) {
		return 0, errSyntax
	}
	if digits == "" {
		return 0, nil
	}
	fraction, _ := strconv.ParseFloat("."+digits, 64) // It is valid and within range.
	return fraction, nil
}

// parseClock parses H:M, H:M:S[.F] or M:S.F as microseconds. The hours are not limited to one day.
func parseClock(text string) (int64, error) {
	text, fractionDigits, hasFraction := strings.Cut(text, ".")
	fraction, err := parseFraction(fractionDigits)
	if err != nil {
		return 0, err
	}
	var parts [3]int
	index := 0
	if hasFraction && strings.Count(text, ":") == 1 {
		index = 1
	}
	for part := range strings.SplitSeq(text, ":") {
		if index == len(parts) {
			return 0, errSyntax
		}
		if part != "" {
			if parts[index], err = parseField(part); err != nil {
				return 0, err
			}
		}
		index++
	}
	if parts[1] > 59 || parts[2] > 60 {
		return 0, errFieldRange
	}
	return int64(parts[0])*Hour + int64(parts[1])*Minute + int64(parts[2])*Second + int64(math.RoundToEven(fraction*Second)), nil
}

// parseOffset parses +H, +HHMM or +H:M[:S] as seconds east of UTC.
func parseOffset(text string) (int, error) {
	hourText, rest, hasMinutes := strings.Cut(text[1:], ":")
	minuteText, secondText, _ := strings.Cut(rest, ":")
	if !hasMinutes && len(hourText) > 2 {
		hourText, minuteText = hourText[:len(hourText)-2], hourText[len(hourText)-2:]
	}
	offset := 0
	for i, part := range [...]string{hourText, minuteText, secondText} {
		value, err := parseField(part)
		if errors.Is(err, errSyntax) && (part != "" || i == 0) {
			return 0, err
		}
		if errors.Is(err, errFieldRange) || value > [...]int{15, 59, 59}[i] {
			return 0, errOffsetRange
		}
		offset = offset*60 + value
	}
	if text[0] == '-' {
		return -offset, nil
	}
	return offset, nil
}
