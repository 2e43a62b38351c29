package types

import (
	"math"
	"slices"
	"strings"

	"github.com/baltra/baltradb/internal/kv/fields"
	"github.com/baltra/baltradb/internal/sql/types/collation"
	"github.com/baltra/baltradb/internal/sql/types/decimal"
	"github.com/baltra/baltradb/internal/sql/types/jsonb"
)

// KeyOrder is the direction and NULL placement of one key column. The zero value is ASC NULLS LAST.
type KeyOrder struct {
	Descending bool
	NullsFirst bool
}

// The first byte of a key column. This is a stored format. A descending column is the complement of the
// ascending one, so the markers of values lie strictly between those of NULL in both directions.
const (
	keyTerminator = fields.KeyTerminator // Also ends a list.
	keyNullFirst  = fields.KeyNullFirst
	keyValue      = fields.KeyValue
	keyNumeric    = 0x20               // Numeric zero; the other classes are up to 3 above and 2 below it.
	keyNullLast   = fields.KeyNullLast // The markers of fields.AppendIntKey lie between keyNumeric's and this.
)

// AppendKey appends the order-preserving, prefix-free encoding of d, which may be NULL. Values of one family
// that compare equal encode equally, so a key cannot be decoded. The first byte is never 0x00 or 0xFF.
// This stored format orders an oidvector as an array, unlike Compare.
func (t *Type) AppendKey(key []byte, d Datum, order KeyOrder) []byte {
	return t.appendKey(key, d, order, keyMode{})
}

// AppendCollatedKey is AppendKey with strings in textOrder, whatever the collation of t. This is a stored format too.
func (t *Type) AppendCollatedKey(key []byte, d Datum, order KeyOrder, textOrder collation.Order) []byte {
	return t.appendKey(key, d, order, keyMode{textOrder: textOrder})
}

// AppendSortKey is AppendKey in the order of GetCollatedComparator for every type. Indexes must not store its result.
func (t *Type) AppendSortKey(key []byte, d Datum, order KeyOrder, defaultOrder collation.Order) []byte {
	return t.appendKey(key, d, order, keyMode{isSortKey: true, textOrder: defaultOrder})
}

// keyMode.textOrder is that of every string, or in a sort key that of the default collation.
type keyMode struct {
	isSortKey bool
	textOrder collation.Order
}

// HasOrderedKey reports whether AppendKey has the order of Compare for t, which must not be an anonymous record.
func (t *Type) HasOrderedKey() bool {
	if t.Element != nil {
		return !t.Is(OidVector) && t.Element.HasOrderedKey()
	}
	return !slices.ContainsFunc(t.Fields, func(field Field) bool { return !field.Type.HasOrderedKey() })
}

func (t *Type) appendKey(key []byte, d Datum, order KeyOrder, mode keyMode) []byte {
	switch {
	case d.IsNull() && order.NullsFirst:
		return append(key, keyNullFirst)
	case d.IsNull():
		return append(key, keyNullLast)
	}
	return complementFrom(t.appendAscendingKey(key, d, mode), len(key), order.Descending)
}

// AppendTextPrefixKey appends the bytes that start the key of every FamilyText value that starts with prefix.
func AppendTextPrefixKey(key []byte, prefix string, order KeyOrder) []byte {
	return complementFrom(append(append(key, keyValue), prefix...), len(key), order.Descending)
}

func complementFrom(key []byte, start int, condition bool) []byte {
	if condition {
		for i := start; i < len(key); i++ {
			key[i] = ^key[i]
		}
	}
	return key
}

func (t *Type) appendAscendingKey(key []byte, d Datum, mode keyMode) []byte {
	switch d.getKind() {
	case kindInt:
		return fields.AppendIntKey(key, d.GetInt())
	case kindFloat:
		return appendFloatKey(key, d.GetFloat())
	case kindNumeric:
		return appendNumericKey(key, d.GetNumeric())
	case kindTimeTZ:
		return fields.AppendIntKey(fields.AppendIntKey(key, d.getUTCTime()), -d.getExtra())
	case kindInterval:
		days, microseconds := d.GetInterval().Normalize()
		return fields.AppendIntKey(fields.AppendIntKey(key, days), microseconds)
	case kindArray:
		key = append(key, keyValue)
		if t.Is(OidVector) {
			if mode.isSortKey {
				key = fields.AppendIntKey(key, int64(len(d.GetArray().Elements)))
			}
			// Its lower bound, which is 1 in the result of a constructor, does not affect equality.
			d = NewVector(d.GetArray().Elements)
		}
		return t.appendArrayKey(key, d.GetArray(), mode)
	case kindRecord:
		key = append(key, keyValue)
		for i, field := range d.GetRecord().Type.Fields {
			key = field.Type.appendKey(key, d.GetRecord().Values[i], KeyOrder{}, mode)
		}
		return append(key, keyTerminator)
	}
	key = append(key, keyValue)
	switch t.Family {
	case FamilyUUID:
		return append(key, d.GetText()...)
	case FamilyNetwork:
		return appendNetworkKey(key, d.GetNetwork())
	case FamilyText, FamilyBPChar, FamilyCIText:
		if mode.isSortKey {
			mode.textOrder = t.GetTextOrder(mode.textOrder)
		}
		return append(mode.textOrder.AppendKey(key, t.getSignificantText(d)), keyTerminator)
	case FamilyBytea:
		return appendBytesKey(key, d.GetText())
	case FamilyTSVector, FamilyTSQuery:
		return appendBytesKey(key, t.getTextSearchKey(d))
	case FamilyRange:
		return t.appendRangeKey(key, t.GetRange(d))
	case FamilyJSONB:
		if d.GetJSONB().IsEmptyArray() {
			return append(key, keyTerminator)
		}
		return appendJSONBKey(key, d.GetJSONB(), mode.textOrder)
	}
	return appendTextKey(key, d.GetText())
}

func appendBytesKey(key []byte, data string) []byte {
	return append(appendTextKey(key, strings.ReplaceAll(data, "\x00", "\x00\xff")), keyTerminator)
}

// appendTextKey relies on text containing no NUL.
func appendTextKey(key []byte, text string) []byte {
	return append(append(key, text...), keyTerminator)
}

func appendFloatKey(key []byte, value float64) []byte {
	ordered := math.Float64bits(value) | 1<<63 // This also maps -0 to 0.
	if value < 0 {
		ordered = ^math.Float64bits(value)
	} else if math.IsNaN(value) {
		ordered = math.MaxUint64
	}
	return fields.AppendBigEndian(append(key, keyValue), ordered, 8)
}

// appendNumericKey writes a class, and for a finite nonzero value the exponent and the digits in base 100.
func appendNumericKey(key []byte, value decimal.Decimal) []byte {
	key = append(key, byte(keyNumeric+value.Sign()+int(value.Form)))
	if !value.IsFinite() || value.IsZero() {
		return key
	}
	var scratch [24]byte
	digits, exponent := value.AppendSignificand(scratch[:0])
	start := len(key)
	key = fields.AppendIntKey(key, int64(exponent))
	for i := 0; i < len(digits); i += 2 {
		pair := 1 + 10*(digits[i]-'0')
		if i+1 < len(digits) {
			pair += digits[i+1] - '0'
		}
		key = append(key, pair)
	}
	return complementFrom(append(key, keyTerminator), start, value.Sign() < 0)
}

func (t *Type) appendArrayKey(key []byte, array *Array, mode keyMode) []byte {
	for _, element := range array.Elements {
		key = t.Element.appendKey(key, element, KeyOrder{}, mode)
	}
	key = append(key, keyTerminator, byte(len(array.Dimensions)))
	for _, dimension := range array.Dimensions {
		key = fields.AppendIntKey(key, int64(dimension.Length))
	}
	for _, dimension := range array.Dimensions {
		key = fields.AppendIntKey(key, int64(dimension.LowerBound))
	}
	return key
}

func appendJSONBKey(key []byte, value jsonb.Value, textOrder collation.Order) []byte {
	key = append(key, 1+byte(value.GetKind()))
	switch value.GetKind() {
	case jsonb.KindString:
		return append(textOrder.AppendKey(key, value.GetText()), keyTerminator)
	case jsonb.KindNumber:
		return appendNumericKey(key, value.GetNumber())
	case jsonb.KindArray:
		key = fields.AppendIntKey(key, int64(value.Len()))
		for i := range value.Len() {
			key = appendJSONBKey(key, value.GetElement(i), textOrder)
		}
		return key
	case jsonb.KindObject:
		key = fields.AppendIntKey(key, int64(value.Len()))
		for i := range value.Len() {
			member := value.GetMemberAt(i)
			key = appendJSONBKey(append(textOrder.AppendKey(key, member.Key), keyTerminator), member.Value, textOrder)
		}
		return key
	}
	return append(key, value.GetText()...)
}
