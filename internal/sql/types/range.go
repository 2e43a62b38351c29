package types

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"github.com/baltra/baltradb/internal/sql/types/datetime"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// Bound is a point between values: just before or just after Value, or before or after all values if Value is NULL.
type Bound struct {
	Value   Datum
	IsAfter bool
}

// Range is the content of a range value: the values between two bounds. The zero value is the empty range.
type Range struct{ Lower, Upper Bound }

// IsEmpty reports whether r is the empty range.
func (r Range) IsEmpty() bool { return r.Upper.Value.IsNull() && !r.Upper.IsAfter }

// The flags of the binary format, which also start the stored one.
const (
	rangeEmpty = 1 << iota
	rangeIncludesLower
	rangeIncludesUpper
	rangeLacksLower
	rangeLacksUpper
)

// MakeRange returns the range of two values, of which NULL is unbounded.
func MakeRange(lower, upper Datum, includesLower, includesUpper bool) Range {
	return Range{Bound{lower, !lower.IsNull() && !includesLower}, Bound{upper, upper.IsNull() || includesUpper}}
}

// IncludesLower reports whether the value of the lower bound is in r.
func (r Range) IncludesLower() bool { return !r.Lower.Value.IsNull() && !r.Lower.IsAfter }

// IncludesUpper reports whether the value of the upper bound is in r.
func (r Range) IncludesUpper() bool { return !r.Upper.Value.IsNull() && r.Upper.IsAfter }

func (r Range) getFlags() (flags byte) {
	if r.IsEmpty() {
		return rangeEmpty
	}
	for i, isSet := range [...]bool{r.IncludesLower(), r.IncludesUpper(), r.Lower.Value.IsNull(), r.Upper.Value.IsNull()} {
		if isSet {
			flags |= rangeIncludesLower << i
		}
	}
	return flags
}

// getRank orders the unbounded ends around all values.
func (b Bound) getRank() int {
	switch {
	case !b.Value.IsNull():
		return 0
	case b.IsAfter:
		return 1
	}
	return -1
}

// CompareBounds orders two bounds of the range type t.
func (t *Type) CompareBounds(a, b Bound) int {
	if a.Value.IsNull() || b.Value.IsNull() {
		return cmp.Compare(a.getRank(), b.getRank())
	}
	return cmp.Or(t.Subtype.Compare(a.Value, b.Value), Bool.Compare(NewBool(a.IsAfter), NewBool(b.IsAfter)))
}

// HasOverlap reports whether two ranges of the range type t have a value in common.
func (t *Type) HasOverlap(a, b Range) bool {
	return t.CompareBounds(a.Lower, b.Upper) < 0 && t.CompareBounds(b.Lower, a.Upper) < 0
}

// NewRange returns a value of the range type t in its canonical form.
func (t *Type) NewRange(r Range) (_ Datum, err error) {
	if lower, upper := r.Lower.Value, r.Upper.Value; !lower.IsNull() && !upper.IsNull() && t.Subtype.Compare(lower, upper) > 0 {
		return Null, sqlstate.Errorf(sqlstate.DataException, "range lower bound must be less than or equal to range upper bound")
	}
	if t.CompareBounds(r.Lower, r.Upper) < 0 {
		err = cmp.Or(t.moveBeforeNext(&r.Lower), t.moveBeforeNext(&r.Upper))
	}
	if t.CompareBounds(r.Lower, r.Upper) >= 0 {
		r = Range{}
	}
	return NewBytes(AppendValue(AppendValue([]byte{r.getFlags()}, r.Lower.Value), r.Upper.Value)), err
}

// moveBeforeNext turns a bound after a value of a discrete type into the equal one before the next value.
func (t *Type) moveBeforeNext(bound *Bound) error {
	value, isDate := bound.Value.GetInt(), t.Subtype.Is(Date)
	switch {
	case !bound.IsAfter || bound.Value.IsNull() || t.Subtype.Family != FamilyInt && (!isDate || !datetime.IsFiniteDate(value)):
		return nil
	case isDate && !datetime.IsDateInRange(value+1):
		return datetime.NewRangeError("date")
	case value == math.MaxInt64>>(64-8*t.Subtype.Length):
		return sqlstate.Errorf(sqlstate.NumericValueOutOfRange, "%s out of range", t.Subtype)
	}
	*bound = Bound{Value: NewInt(value + 1)}
	return nil
}

// GetRange returns the content of a value of the range type t.
func (t *Type) GetRange(d Datum) Range {
	data := d.GetBytes()
	if data[0]&rangeEmpty != 0 {
		return Range{}
	}
	lower, rest, _ := t.Subtype.DecodeValue(data[1:]) // NewRange has encoded both.
	upper, _, _ := t.Subtype.DecodeValue(rest)
	return MakeRange(lower, upper, data[0]&rangeIncludesLower != 0, data[0]&rangeIncludesUpper != 0)
}

// compareRanges sorts the empty range first, because both its bounds lie before all values.
func (t *Type) compareRanges(a, b Datum) int {
	x, y := t.GetRange(a), t.GetRange(b)
	return cmp.Or(t.CompareBounds(x.Lower, y.Lower), t.CompareBounds(x.Upper, y.Upper))
}

func (t *Type) appendRangeKey(key []byte, r Range) []byte {
	for _, bound := range [...]Bound{r.Lower, r.Upper} {
		key = append(t.Subtype.AppendKey(key, bound.Value, KeyOrder{NullsFirst: !bound.IsAfter}), byte(NewBool(bound.IsAfter).word))
	}
	return key
}

func (t *Type) appendRange(settings *Settings, output []byte, r Range) []byte {
	if r.IsEmpty() {
		return append(output, "empty"...)
	}
	output = append(output, "(["[NewBool(r.IncludesLower()).word])
	for i, value := range [...]Datum{r.Lower.Value, r.Upper.Value} {
		output = append(output, ","[:i]...)
		if value.IsNull() {
			continue
		}
		// The text of a subtype can have spaces, but no other character that needs quotes.
		if text := t.Subtype.FormatText(settings, value); strings.Contains(text, " ") {
			output = append(append(append(output, '"'), text...), '"')
		} else {
			output = append(output, text...)
		}
	}
	return append(output, ")]"[NewBool(r.IncludesUpper()).word])
}

func (t *Type) parseRange(settings *Settings, text string) (_ Datum, err error) {
	rest := strings.Trim(text, whitespace)
	if strings.EqualFold(rest, "empty") {
		return t.NewRange(Range{})
	}
	var texts [2]string
	var isBounded [2]bool
	delimiters := rest[:min(1, len(rest))]
	for i := 0; i < len(texts) && rest != ""; i++ {
		bound := rest[1:]
		texts[i], rest = cutRangeBound(bound)
		isBounded[i], delimiters = len(rest) < len(bound), delimiters+rest[:min(1, len(rest))]
	}
	if len(rest) != 1 || !slices.Contains([]string{"[,]", "[,)", "(,]", "(,)"}, delimiters) {
		return Null, sqlstate.Errorf(sqlstate.InvalidTextRepresentation, `malformed range literal: "%s"`, text)
	}
	var values [2]Datum
	for i := range values {
		if isBounded[i] {
			if values[i], err = t.Subtype.ParseText(settings, texts[i]); err != nil {
				return Null, err
			}
		}
	}
	return t.NewRange(MakeRange(values[0], values[1], delimiters[0] == '[', delimiters[2] == ']'))
}

// cutRangeBound returns the unquoted text before the first delimiter, and the text from there on.
func cutRangeBound(text string) (bound, rest string) {
	var output []byte
	isQuoted := false
	for i := 0; i < len(text); i++ {
		switch character := text[i]; {
		case !isQuoted && strings.IndexByte(",)]", character) >= 0:
			return string(output), text[i:]
		case i+1 < len(text) && (character == '\\' || isQuoted && text[i:i+2] == `""`):
			i++
			output = append(output, text[i])
		case character == '"':
			isQuoted = !isQuoted
		default:
			output = append(output, character)
		}
	}
	return "", ""
}

func (t *Type) appendBinaryRange(output []byte, r Range) []byte {
	output = append(output, r.getFlags())
	for _, value := range [...]Datum{r.Lower.Value, r.Upper.Value} {
		if !value.IsNull() {
			output = t.Subtype.appendBinaryItem(output, value)
		}
	}
	return output
}

func (t *Type) parseBinaryRange(data []byte) (Datum, error) {
	if len(data) == 0 {
		return Null, newShortDataError()
	}
	flags, reader := data[0], binaryReader{data: data[1:]}
	var r Range
	if flags&rangeEmpty == 0 {
		var values [2]Datum
		for i := range values {
			if flags&(rangeLacksLower<<i) == 0 {
				values[i] = reader.readItem(t.Subtype)
			}
		}
		r = MakeRange(values[0], values[1], flags&rangeIncludesLower != 0, flags&rangeIncludesUpper != 0)
	}
	if _, err := reader.finish(Null); err != nil {
		return Null, err
	}
	return t.NewRange(r)
}
