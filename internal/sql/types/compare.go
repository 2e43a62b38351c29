package types

import (
	"cmp"
	"hash/maphash"
	"math"
	"slices"
	"strings"

	"github.com/baltra/baltradb/internal/sql/types/datetime"
	"github.com/baltra/baltradb/internal/sql/types/decimal"
	"github.com/baltra/baltradb/internal/sql/types/jsonb"
)

// Compare orders two non-NULL values of t's family, and their strings by code point. t must be comparable.
func (t *Type) Compare(a, b Datum) int {
	if t.Family == FamilyArray {
		return t.compareArrays(a, b)
	}
	return t.GetComparator()(a, b)
}

// GetComparator returns Compare specialized for t, for use in loops.
func (t *Type) GetComparator() func(a, b Datum) int {
	switch t.Family {
	case FamilyBool, FamilyInt, FamilyOID, FamilyDate, FamilyTime, FamilyTimestamp, FamilyTimestampTZ:
		return func(a, b Datum) int { return cmp.Compare(a.GetInt(), b.GetInt()) }
	case FamilyFloat, FamilyEnum:
		// cmp.Compare sorts NaN first, and SQL sorts it last.
		return func(a, b Datum) int { return cmp.Compare(-b.GetFloat(), -a.GetFloat()) }
	case FamilyNumeric:
		return func(a, b Datum) int { return decimal.Compare(a.GetNumeric(), b.GetNumeric()) }
	case FamilyBPChar:
		return func(a, b Datum) int { return strings.Compare(TrimPadding(a.GetText()), TrimPadding(b.GetText())) }
	case FamilyTimeTZ:
		return func(a, b Datum) int {
			return cmp.Or(cmp.Compare(a.getUTCTime(), b.getUTCTime()), cmp.Compare(b.getExtra(), a.getExtra()))
		}
	case FamilyInterval:
		return func(a, b Datum) int { return a.GetInterval().Compare(b.GetInterval()) }
	case FamilyJSONB:
		return func(a, b Datum) int { return jsonb.Compare(a.GetJSONB(), b.GetJSONB()) }
	case FamilyNetwork:
		return func(a, b Datum) int { return a.GetNetwork().Compare(b.GetNetwork()) }
	case FamilyTSVector, FamilyTSQuery:
		return t.compareTextSearch
	case FamilyRange:
		return t.compareRanges
	case FamilyCIText:
		return func(a, b Datum) int {
			return strings.Compare(strings.ToLower(a.GetText()), strings.ToLower(b.GetText()))
		}
	case FamilyArray:
		return t.compareArrays
	case FamilyRecord:
		return compareRecords
	}
	return func(a, b Datum) int { return strings.Compare(a.GetText(), b.GetText()) }
}

// TrimPadding removes the trailing spaces of a char(n) value, which are not significant.
func TrimPadding(text string) string { return strings.TrimRight(text, " ") }

func (d Datum) getUTCTime() int64 { return d.GetInt() - d.getExtra()*datetime.Second }

// CompareNullable is Compare in which NULL equals NULL and is above every value, as inside arrays and records.
func (t *Type) CompareNullable(a, b Datum) int {
	if a.IsNull() || b.IsNull() {
		return cmp.Compare(b.getKind(), a.getKind())
	}
	return t.Compare(a, b)
}

func (t *Type) compareArrays(a, b Datum) int {
	x, y := a.GetArray(), b.GetArray()
	if t.Is(OidVector) && len(x.Elements) != len(y.Elements) {
		return cmp.Compare(len(x.Elements), len(y.Elements))
	}
	if order := slices.CompareFunc(x.Elements, y.Elements, t.Element.CompareNullable); order != 0 || t.Is(OidVector) {
		return order
	}
	return cmp.Or(cmp.Compare(len(x.Dimensions), len(y.Dimensions)),
		slices.CompareFunc(x.Dimensions, y.Dimensions, func(m, n Dimension) int { return cmp.Compare(m.Length, n.Length) }),
		slices.CompareFunc(x.Dimensions, y.Dimensions, func(m, n Dimension) int { return cmp.Compare(m.LowerBound, n.LowerBound) }))
}

func compareRecords(a, b Datum) int { return compareRecordsFunc(a, b, (*Type).CompareNullable) }

// compareRecordsFunc orders fields of different families by family, since anonymous records can differ in type.
func compareRecordsFunc(a, b Datum, compareField func(field *Type, x, y Datum) int) int {
	x, y := a.GetRecord(), b.GetRecord()
	for i := range min(len(x.Values), len(y.Values)) {
		xType, yType := x.Type.Fields[i].Type, y.Type.Fields[i].Type
		for xType.Element != nil && yType.Element != nil {
			xType, yType = xType.Element, yType.Element
		}
		if (xType.Family != yType.Family || xType.Subtype != yType.Subtype) && !x.Values[i].IsNull() && !y.Values[i].IsNull() {
			return cmp.Or(cmp.Compare(xType.Family, yType.Family), cmp.Compare(xType.OID, yType.OID))
		}
		if order := compareField(x.Type.Fields[i].Type, x.Values[i], y.Values[i]); order != 0 {
			return order
		}
	}
	return cmp.Compare(len(x.Values), len(y.Values))
}

// hashSeed is random, so that a tenant cannot choose colliding values.
var hashSeed = maphash.MakeSeed()

// Hash mixes d, which may be NULL, into seed. Values that compare equal hash equally within one process.
func (t *Type) Hash(seed uint64, d Datum) uint64 {
	word := d.word
	switch kind := d.getKind(); {
	case kind == kindNull:
		word = math.MaxUint64 / 3
	case kind == kindBytes && !t.hasEqualVariants():
		word = maphash.String(hashSeed, d.GetText())
	case kind != kindInt:
		word = maphash.Bytes(hashSeed, t.AppendKey(make([]byte, 0, 32), d, KeyOrder{}))
	}
	return maphash.Comparable(hashSeed, [2]uint64{seed, word})
}

// hasEqualVariants reports whether different byte strings can be equal values of t.
func (t *Type) hasEqualVariants() bool {
	return t.Family == FamilyBPChar || t.Family == FamilyJSONB || t.Family == FamilyCIText || t.Family == FamilyTSQuery || t.Family == FamilyRange
}

// AreIdentical reports whether two values of one type have the same representation. NULL is identical to NULL;
// 1.0 is not identical to 1.00.
func AreIdentical(a, b Datum) bool {
	switch {
	case a.tag != b.tag || a.word != b.word:
		return false
	case a.pointer == b.pointer:
		return true
	}
	switch a.getKind() {
	case kindNumeric:
		return decimal.Compare(a.GetNumeric(), b.GetNumeric()) == 0
	case kindInterval:
		return a.GetInterval() == b.GetInterval()
	case kindArray:
		x, y := a.GetArray(), b.GetArray()
		return slices.Equal(x.Dimensions, y.Dimensions) && slices.EqualFunc(x.Elements, y.Elements, AreIdentical)
	case kindRecord:
		return slices.EqualFunc(a.GetRecord().Values, b.GetRecord().Values, AreIdentical)
	}
	return a.GetText() == b.GetText()
}
