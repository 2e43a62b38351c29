package types

import (
	"fmt"
	"strings"
	"unicode/utf8"

	"github.com/baltra/baltradb/internal/sql/types/datetime"
	"github.com/baltra/baltradb/internal/sqlstate"
)

const (
	// typmodOffset is added to the modifiers of variable-length types.
	typmodOffset        = 4
	maxCharacterLength  = 10485760
	maxNumericPrecision = 1000
	maxTimePrecision    = 6

	// An interval's modifier is its field mask in the high 16 bits and its precision in the low ones.
	intervalFullRange     = 0x7fff
	intervalFullPrecision = 0xffff

	maskMonth  = 1 << 1
	maskYear   = 1 << 2
	maskDay    = 1 << 3
	maskHour   = 1 << 10
	maskMinute = 1 << 11
	maskSecond = 1 << 12
)

// intervalRange is the field restriction of a type such as INTERVAL DAY TO HOUR.
type intervalRange struct {
	name     string
	lastUnit datetime.Unit
}

var intervalRanges = map[int32]intervalRange{
	intervalFullRange:               {"", datetime.UnitSecond},
	maskYear:                        {" year", datetime.UnitYear},
	maskMonth:                       {" month", datetime.UnitMonth},
	maskDay:                         {" day", datetime.UnitDay},
	maskHour:                        {" hour", datetime.UnitHour},
	maskMinute:                      {" minute", datetime.UnitMinute},
	maskSecond:                      {" second", datetime.UnitSecond},
	maskYear | maskMonth:            {" year to month", datetime.UnitMonth},
	maskDay | maskHour:              {" day to hour", datetime.UnitHour},
	maskDay | maskHour | maskMinute: {" day to minute", datetime.UnitMinute},
	maskDay | maskHour | maskMinute | maskSecond: {" day to second", datetime.UnitSecond},
	maskHour | maskMinute:                        {" hour to minute", datetime.UnitMinute},
	maskHour | maskMinute | maskSecond:           {" hour to second", datetime.UnitSecond},
	maskMinute | maskSecond:                      {" minute to second", datetime.UnitSecond},
}

func getIntervalRange(typmod int32) intervalRange {
	return intervalRanges[typmod>>16&intervalFullRange]
}

func newModifierError(format string, args ...any) error {
	return sqlstate.Errorf(sqlstate.InvalidParameterValue, format, args...)
}

// WithModifiers returns t with the modifiers of a type name, such as (10, 2) of numeric(10, 2).
func (t *Type) WithModifiers(modifiers []int32) (*Type, error) {
	if len(modifiers) == 0 {
		return t, nil
	}
	typmod, err := t.encodeModifiers(modifiers)
	if err != nil {
		return nil, err
	}
	return t.WithTypmod(typmod), nil
}

func (t *Type) hasCharacterLength() bool { return t.Is(Varchar) || t.Is(BPChar) }

func (t *Type) hasTimePrecision() bool { return t.Category == CategoryDateTime && !t.Is(Date) }

func (t *Type) encodeModifiers(modifiers []int32) (int32, error) {
	switch first := modifiers[0]; {
	case t.Element != nil:
		return t.Element.encodeModifiers(modifiers)
	case t.Is(Numeric):
		return encodeNumericModifiers(modifiers)
	case t.Is(Interval):
		return encodeIntervalModifiers(modifiers)
	case !t.hasCharacterLength() && !t.hasTimePrecision() && t.Family != FamilyBitString:
		return 0, sqlstate.Errorf(sqlstate.SyntaxError, `type modifier is not allowed for type "%s"`, t.Name)
	case len(modifiers) > 1:
		return 0, newModifierError("invalid type modifier")
	case t.hasTimePrecision() && first < 0:
		return 0, newModifierError("%s(%d) precision must not be negative", strings.ToUpper(t.Name), first)
	case t.hasTimePrecision():
		return min(first, maxTimePrecision), nil
	case first < 1:
		return 0, newModifierError("length for type %s must be at least 1", strings.TrimPrefix(t.Name, "bp"))
	case first > maxCharacterLength:
		return 0, newModifierError("length for type %s cannot exceed %d", strings.TrimPrefix(t.Name, "bp"), maxCharacterLength)
	case t.Family == FamilyBitString:
		return first, nil
	default:
		return first + typmodOffset, nil
	}
}

func encodeNumericModifiers(modifiers []int32) (int32, error) {
	precision, scale := modifiers[0], int32(0)
	if len(modifiers) > 1 {
		scale = modifiers[1]
	}
	switch {
	case len(modifiers) > 2:
		return 0, newModifierError("invalid NUMERIC type modifier")
	case precision < 1 || precision > maxNumericPrecision:
		return 0, newModifierError("NUMERIC precision %d must be between 1 and %d", precision, maxNumericPrecision)
	case scale < -maxNumericPrecision || scale > maxNumericPrecision:
		return 0, newModifierError("NUMERIC scale %d must be between %d and %d", scale, -maxNumericPrecision, maxNumericPrecision)
	}
	return (precision<<16 | scale&0x7ff) + typmodOffset, nil
}

// GetNumericModifiers returns the precision and scale of a numeric type that has a modifier.
func (t *Type) GetNumericModifiers() (precision, scale int) {
	packed := int(t.Typmod - typmodOffset)
	return packed >> 16, (packed&0x7ff ^ 0x400) - 0x400
}

func encodeIntervalModifiers(modifiers []int32) (int32, error) {
	mask := modifiers[0]
	switch _, isValid := intervalRanges[mask]; {
	case !isValid || len(modifiers) > 2 || len(modifiers) == 2 && modifiers[1] < 0:
		return 0, newModifierError("invalid INTERVAL type modifier")
	case len(modifiers) == 2:
		return mask<<16 | min(modifiers[1], maxTimePrecision), nil
	case mask == intervalFullRange:
		return NoTypmod, nil
	}
	return mask<<16 | intervalFullPrecision, nil
}

// formatModifier returns what format_type prints for t's modifier.
func (t *Type) formatModifier() string {
	switch precision := t.Typmod & intervalFullPrecision; {
	case t.Typmod < 0:
		return ""
	case t.Is(Numeric):
		precision, scale := t.GetNumericModifiers()
		return fmt.Sprintf("(%d,%d)", precision, scale)
	case t.hasCharacterLength():
		return fmt.Sprintf("(%d)", t.Typmod-typmodOffset)
	case t.Is(Interval) && precision == intervalFullPrecision:
		return getIntervalRange(t.Typmod).name
	case t.Is(Interval):
		return fmt.Sprintf("%s(%d)", getIntervalRange(t.Typmod).name, precision)
	}
	return fmt.Sprintf("(%d)", t.Typmod)
}

// ParseAndCoerce is ParseText followed by ApplyTypmod as in an assignment.
func (t *Type) ParseAndCoerce(settings *Settings, text string) (Datum, error) {
	value, err := t.ParseText(settings, text)
	if err != nil {
		return Null, err
	}
	return t.ApplyTypmod(value, false)
}

// ApplyTypmod coerces d to t's modifier. An explicit cast truncates a long string; an assignment fails.
func (t *Type) ApplyTypmod(d Datum, explicit bool) (Datum, error) {
	if t.Typmod < 0 || d.IsNull() {
		return d, nil
	}
	switch t.Family {
	case FamilyText, FamilyBPChar:
		return t.fitLength(d.GetText(), explicit)
	case FamilyBitString:
		return t.fitBitString(d.GetText(), explicit)
	case FamilyNumeric:
		value, err := d.GetNumeric().Fit(t.GetNumericModifiers())
		return NewNumeric(value), err
	case FamilyTime, FamilyTimeTZ, FamilyTimestamp, FamilyTimestampTZ:
		d.word = uint64(datetime.RoundToPrecision(d.GetInt(), int(t.Typmod)))
	case FamilyInterval:
		interval := d.GetInterval()
		if unit := getIntervalRange(t.Typmod).lastUnit; unit != datetime.UnitSecond {
			interval = interval.Truncate(unit)
		} else if precision := t.Typmod & intervalFullPrecision; precision != intervalFullPrecision {
			interval.Microseconds = datetime.RoundToPrecision(interval.Microseconds, int(precision))
		}
		return NewInterval(interval), nil
	case FamilyArray:
		return d.GetArray().MapElements(func(element Datum) (Datum, error) { return t.Element.ApplyTypmod(element, explicit) })
	}
	return d, nil
}

// SkipCharacters returns the byte offset of text's character with the zero-based index, or len(text).
func SkipCharacters(text string, index int) int {
	if index >= len(text) {
		return len(text)
	}
	for offset := range text {
		if index--; index < 0 {
			return offset
		}
	}
	return len(text)
}

func (t *Type) fitLength(text string, explicit bool) (Datum, error) {
	limit := int(t.Typmod - typmodOffset)
	end := SkipCharacters(text, limit)
	if !explicit && strings.TrimLeft(text[end:], " ") != "" {
		return Null, sqlstate.Errorf(sqlstate.StringDataRightTruncation, "value too long for type %s", t.StripDomain().FormatName())
	}
	text = text[:end]
	if t.Family == FamilyBPChar {
		text += strings.Repeat(" ", limit-utf8.RuneCountInString(text))
	}
	return NewText(text), nil
}
