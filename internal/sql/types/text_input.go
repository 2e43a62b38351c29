package types

import (
	"cmp"
	"encoding/hex"
	"errors"
	"math"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/baltra/baltradb/internal/sql/types/datetime"
	"github.com/baltra/baltradb/internal/sql/types/decimal"
	"github.com/baltra/baltradb/internal/sql/types/jsonb"
	"github.com/baltra/baltradb/internal/sql/types/jsonpath"
	"github.com/baltra/baltradb/internal/sqlstate"
)

const (
	// MaxNameLength is the length in bytes to which a name is truncated.
	MaxNameLength = 63

	whitespace = " \t\n\r\v\f"
	uuidSize   = 16
)

// ParseJSONB is jsonb.Parse within the tenant's memory limit. s may be nil.
func (s *Settings) ParseJSONB(text string) (jsonb.Value, error) {
	if s == nil || s.BufferMeter == nil {
		return jsonb.Parse(text)
	}
	return jsonb.ParseCharged(text, s.BufferMeter.ReserveWorkingMemory)
}

// ParseText is t's input function. It does not apply t's modifier (see ApplyTypmod). The result may alias text,
// which must be valid UTF-8 without NUL (see CheckEncoding).
func (t *Type) ParseText(settings *Settings, text string) (Datum, error) {
	switch t.Family {
	case FamilyText, FamilyBPChar, FamilyCIText:
		if t.Is(Name) {
			text = TruncateName(text)
		} else if t.Is(TID) && strings.Contains(text, "(") {
			return Null, sqlstate.Unsupportedf("a tid with a block number and an offset")
		}
		return NewText(text), nil
	case FamilyBool:
		return parseBool(text)
	case FamilyInt:
		return t.parseInt(text)
	case FamilyOID:
		return t.parseOID(settings, text)
	case FamilyFloat:
		return t.parseFloat(text)
	case FamilyNumeric:
		value, err := decimal.Parse(text)
		return NewNumeric(value), err
	case FamilyChar:
		return parseChar(text), nil
	case FamilyBytea:
		return parseBytea(text)
	case FamilyBitString:
		return parseBitString(text)
	case FamilyUUID:
		return parseUUID(text)
	case FamilyDate, FamilyTime, FamilyTimeTZ, FamilyTimestamp, FamilyTimestampTZ, FamilyInterval:
		return t.parseDateTime(settings.getReference(), text)
	case FamilyJSON:
		return NewText(text), jsonb.Validate(text)
	case FamilyJSONB:
		value, err := settings.ParseJSONB(text)
		return NewJSONB(value), err
	case FamilyJSONPath:
		path, err := jsonpath.Parse(text)
		if err != nil {
			return Null, err
		}
		return NewText(path.String()), nil
	case FamilyNetwork:
		return t.parseNetwork(text)
	case FamilyTSVector, FamilyTSQuery:
		return t.parseTextSearch(text)
	case FamilyRange:
		return t.parseRange(settings, text)
	case FamilyEnum:
		return t.parseEnum(text)
	case FamilyArray:
		return t.parseArray(settings, text)
	case FamilyRecord:
		return t.parseRecord(settings, text)
	}
	if t.Is(Void) {
		return VoidValue, nil
	}
	return Null, sqlstate.Errorf(sqlstate.FeatureNotSupported, "cannot accept a value of type %s", t.Name)
}

// HasStableInput reports whether ParseText depends on Settings, so that its result must not enter a shared plan.
func (t *Type) HasStableInput() bool {
	if part := cmp.Or(t.Element, t.Subtype); part != nil {
		return part.HasStableInput()
	}
	return t.Category == CategoryDateTime || t.Family == FamilyRecord || t.IsOIDAlias() && !t.Is(RegConfig)
}

// CheckEncoding returns PostgreSQL's error if text from a client is not valid UTF-8 or contains NUL.
func CheckEncoding(text string) error {
	if utf8.ValidString(text) && strings.IndexByte(text, 0) < 0 {
		return nil
	}
	for {
		character, size := utf8.DecodeRuneInString(text)
		if character == 0 || character == utf8.RuneError && size == 1 {
			break
		}
		text = text[size:]
	}
	length := 1
	if text[0] >= 0xc0 && text[0] < 0xf8 {
		length = max(2, int(text[0]>>4)-11)
	}
	return sqlstate.Errorf(sqlstate.CharacterNotInRepertoire, `invalid byte sequence for encoding "UTF8": % #x`,
		text[:min(length, len(text))])
}

// TruncateName cuts text to MaxNameLength bytes, at a character boundary.
func TruncateName(text string) string {
	if len(text) <= MaxNameLength {
		return text
	}
	end := MaxNameLength
	for end > 0 && !utf8.RuneStart(text[end]) {
		end--
	}
	return text[:end]
}

func (t *Type) newInputError(text string) error {
	return sqlstate.Errorf(sqlstate.InvalidTextRepresentation, `invalid input syntax for type %s: "%s"`, t, text)
}

func (t *Type) newInputRangeError(text string) error {
	return sqlstate.Errorf(sqlstate.NumericValueOutOfRange, `value "%s" is out of range for type %s`, text, t)
}

func parseBool(text string) (Datum, error) {
	if value, isValid := jsonpath.ParseBool(strings.Trim(text, whitespace)); isValid {
		return NewBool(value), nil
	}
	return Null, Bool.newInputError(text)
}

func (t *Type) parseInt(text string) (Datum, error) {
	if value, err := strconv.ParseInt(text, 10, 8*int(t.Length)); err == nil {
		return NewInt(value), nil
	}
	trimmed, base := strings.Trim(text, whitespace), 10
	if unsigned, _ := decimal.CutSign(trimmed); decimal.HasBasePrefix(unsigned) {
		base = 0
	} else if digits, isValid := decimal.RemoveSeparators(unsigned); isValid && len(digits) < len(unsigned) {
		trimmed = trimmed[:len(trimmed)-len(unsigned)] + digits
	}
	value, err := strconv.ParseInt(trimmed, base, 8*int(t.Length))
	switch {
	case err == nil:
		return NewInt(value), nil
	case errors.Is(err, strconv.ErrRange):
		return Null, t.newInputRangeError(text)
	}
	return Null, t.newInputError(text)
}

func (t *Type) parseOID(settings *Settings, text string) (Datum, error) {
	if t.IsOIDAlias() {
		if text == "-" {
			return NewInt(0), nil
		}
		if names := t.getObjectNames(settings); names != nil && (text == "" || strings.Trim(text, "0123456789") != "") {
			oid, err := names.ResolveObjectName(t, text)
			return NewInt(int64(oid)), err
		}
		t = Oid
	}
	value, err := strconv.ParseInt(strings.Trim(text, whitespace), 10, 64)
	switch {
	case errors.Is(err, strconv.ErrSyntax):
		return Null, t.newInputError(text)
	case value < math.MinInt32 || value > math.MaxUint32:
		return Null, t.newInputRangeError(text)
	}
	return NewInt(int64(uint32(value))), nil
}

func (t *Type) parseFloat(text string) (Datum, error) {
	trimmed := strings.Trim(text, whitespace)
	value, err := strconv.ParseFloat(trimmed, 8*int(t.Length))
	if errors.Is(err, strconv.ErrSyntax) || strings.Contains(trimmed, "_") {
		return Null, t.newInputError(text)
	}
	if value == 0 {
		mantissa, _, _ := strings.Cut(strings.ToLower(trimmed), "e")
		if strings.ContainsAny(mantissa, "123456789") {
			err = strconv.ErrRange
		}
	}
	if err != nil {
		return Null, sqlstate.Errorf(sqlstate.NumericValueOutOfRange, `"%s" is out of range for type %s`, trimmed, t)
	}
	return NewFloat(value), nil
}

// parseOctalEscape decodes the \ooo at the start of text.
func parseOctalEscape(text string) (byte, bool) {
	if len(text) < 4 || text[0] != '\\' {
		return 0, false
	}
	value, err := strconv.ParseUint(text[1:4], 8, 8)
	return byte(value), err == nil
}

// NewChar returns a value of type "char". The zero byte is the empty string.
func NewChar(value byte) Datum {
	if value == 0 {
		return NewText("")
	}
	return NewBytes([]byte{value})
}

func parseChar(text string) Datum {
	if value, isEscape := parseOctalEscape(text); isEscape && len(text) == 4 {
		return NewChar(value)
	}
	return NewText(text[:min(1, len(text))])
}

func parseBytea(text string) (Datum, error) {
	if digits, isHex := strings.CutPrefix(text, `\x`); isHex {
		return DecodeHex(digits)
	}
	return DecodeEscapes(text)
}

// DecodeHex returns the bytea of hexadecimal digit pairs, between which whitespace is allowed.
func DecodeHex(digits string) (Datum, error) {
	output := make([]byte, 0, len(digits)/2)
	for run := range strings.FieldsSeq(digits) {
		var err error
		if output, err = hex.AppendDecode(output, NewText(run).GetBytes()); errors.Is(err, hex.ErrLength) {
			return Null, sqlstate.Errorf(sqlstate.InvalidParameterValue, "invalid hexadecimal data: odd number of digits")
		} else if err != nil {
			character, _ := utf8.DecodeRuneInString(strings.TrimLeft(run, "0123456789abcdefABCDEF"))
			return Null, sqlstate.Errorf(sqlstate.InvalidParameterValue, `invalid hexadecimal digit: "%c"`, character)
		}
	}
	return NewBytes(output), nil
}

// DecodeEscapes returns the bytea of text in the escape format.
func DecodeEscapes(text string) (Datum, error) {
	output := make([]byte, 0, len(text))
	for text != "" {
		if value, isEscape := parseOctalEscape(text); isEscape {
			output, text = append(output, value), text[4:]
		} else if strings.HasPrefix(text, `\\`) {
			output, text = append(output, '\\'), text[2:]
		} else if text[0] != '\\' {
			output, text = append(output, text[0]), text[1:]
		} else {
			return Null, sqlstate.Errorf(sqlstate.InvalidTextRepresentation, "invalid input syntax for type bytea")
		}
	}
	return NewBytes(output), nil
}

// parseUUID accepts braces around the value, and a hyphen after any group of four digits.
func parseUUID(text string) (Datum, error) {
	rest := text
	if strings.HasPrefix(rest, "{") && strings.HasSuffix(rest, "}") {
		rest = rest[1 : len(rest)-1]
	}
	value := make([]byte, uuidSize)
	for i := 0; i < uuidSize; i += 2 {
		if i > 0 {
			rest = strings.TrimPrefix(rest, "-")
		}
		if count, _ := hex.Decode(value[i:], NewText(rest[:min(4, len(rest))]).GetBytes()); count != 2 {
			return Null, UUID.newInputError(text)
		}
		rest = rest[4:]
	}
	if rest != "" {
		return Null, UUID.newInputError(text)
	}
	return NewBytes(value), nil
}

func (t *Type) parseDateTime(reference datetime.Reference, text string) (Datum, error) {
	switch t.Family {
	case FamilyDate:
		date, err := datetime.ParseDate(text, reference)
		return NewInt(date), err
	case FamilyTime:
		timeOfDay, _, err := datetime.ParseTime(text, reference, "time")
		return NewInt(timeOfDay), err
	case FamilyTimeTZ:
		timeOfDay, offset, err := datetime.ParseTime(text, reference, t.sqlName)
		return NewTimeTZ(timeOfDay, offset), err
	case FamilyInterval:
		interval, err := datetime.ParseInterval(text, getIntervalRange(t.Typmod).lastUnit, t.Typmod>>16 == maskMinute|maskSecond)
		return NewInterval(interval), err
	}
	timestamp, err := datetime.ParseTimestamp(text, reference, t.Family == FamilyTimestampTZ)
	return NewInt(timestamp), err
}

func (t *Type) parseEnum(text string) (Datum, error) {
	for _, label := range t.Labels {
		if label.Name == text {
			return NewFloat(label.SortOrder), nil
		}
	}
	return Null, sqlstate.Errorf(sqlstate.InvalidTextRepresentation, `invalid input value for enum %s: "%s"`, t, text)
}
