package types

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"math"
	"math/big"
	"slices"
	"strconv"
	"strings"

	"github.com/baltra/baltradb/internal/sql/types/datetime"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// The decimal digits that a float32 and a float64 always preserve.
const (
	Float4Digits = 6
	Float8Digits = 15
)

// AppendText appends the text output of d, which must not be NULL.
func (t *Type) AppendText(settings *Settings, output []byte, d Datum) []byte {
	switch t.Family {
	case FamilyBool:
		return append(output, "ft"[d.word])
	case FamilyInt:
		return strconv.AppendInt(output, d.GetInt(), 10)
	case FamilyOID:
		return t.appendOID(settings, output, OID(d.GetInt()))
	case FamilyFloat:
		return t.appendFloat(settings, output, d.GetFloat())
	case FamilyNumeric:
		return d.GetNumeric().AppendText(output)
	case FamilyChar:
		if d.word == 1 && d.GetText()[0] >= 0x80 {
			return fmt.Appendf(output, `\%03o`, d.GetText()[0])
		}
	case FamilyBytea:
		return hex.AppendEncode(append(settings.ReserveSpace(output, 2*len(d.GetText())), `\x`...), d.GetBytes())
	case FamilyUUID:
		return appendUUID(output, d.GetBytes())
	case FamilyDate:
		return datetime.AppendDate(output, d.GetInt())
	case FamilyTime:
		return datetime.AppendTime(output, d.GetInt())
	case FamilyTimeTZ:
		timeOfDay, offset := d.GetTimeTZ()
		return datetime.AppendOffset(datetime.AppendTime(output, timeOfDay), offset)
	case FamilyTimestamp:
		return datetime.AppendTimestamp(output, d.GetInt(), datetime.StyleSQL)
	case FamilyTimestampTZ:
		return datetime.AppendTimestampTZ(output, d.GetInt(), settings.Location, datetime.StyleSQL)
	case FamilyInterval:
		if settings.IntervalStyle == IntervalStyleISO8601 {
			return d.GetInterval().AppendISO8601(output)
		}
		return d.GetInterval().AppendText(output)
	case FamilyJSONB:
		return d.GetJSONB().AppendText(output)
	case FamilyEnum:
		return append(output, t.getLabel(d)...)
	case FamilyNetwork:
		return t.appendNetwork(output, d.GetNetwork())
	case FamilyTSVector:
		return d.GetTSVector().AppendText(output)
	case FamilyTSQuery:
		return d.GetTSQuery().AppendText(output)
	case FamilyRange:
		return t.appendRange(settings, output, t.GetRange(d))
	case FamilyArray:
		return t.appendArray(settings, output, d.GetArray())
	case FamilyRecord:
		return appendRecord(settings, output, d.GetRecord())
	}
	return settings.AppendLargeText(output, d.GetText())
}

// FormatText returns the text output of d, which must not be NULL.
func (t *Type) FormatText(settings *Settings, d Datum) string {
	switch t.Family {
	case FamilyText, FamilyBPChar, FamilyCIText, FamilyJSON:
		return d.GetText()
	case FamilyEnum:
		return t.getLabel(d)
	case FamilyInt:
		return strconv.FormatInt(d.GetInt(), 10)
	}
	return NewBytes(t.AppendText(settings, make([]byte, 0, 40), d)).GetText()
}

// HasStableOutput reports whether AppendText depends on Settings.
func (t *Type) HasStableOutput() bool {
	if t.Element != nil {
		return t.Element.HasStableOutput()
	}
	return t.HasStableInput() || t.Family == FamilyInterval
}

// getLabel panics with a *sqlstate.Error for a label that an outdated catalog lacks, or that a forced recovery has lost.
func (t *Type) getLabel(d Datum) string {
	index, isFound := slices.BinarySearchFunc(t.Labels, d.GetFloat(), func(label EnumLabel, sortOrder float64) int {
		return cmp.Compare(label.SortOrder, sortOrder)
	})
	if !isFound {
		panic(sqlstate.Errorf(sqlstate.InternalError, `a stored value of enum "%s" has no label`, t.Name).
			WithHint("The recovery of a range can lose a label. Update the rows whose value is not in enum_range()."))
	}
	return t.Labels[index].Name
}

func (t *Type) appendOID(settings *Settings, output []byte, oid OID) []byte {
	if t.IsOIDAlias() && oid == 0 {
		return append(output, '-')
	}
	if t.IsOIDAlias() && t.getObjectNames(settings) != nil {
		if name, exists := t.getObjectNames(settings).FormatObjectName(t, oid); exists {
			return append(output, name...)
		}
	}
	return strconv.AppendUint(output, uint64(oid), 10)
}

func (t *Type) appendFloat(settings *Settings, output []byte, value float64) []byte {
	switch {
	case math.IsInf(value, 1):
		return append(output, "Infinity"...)
	case math.IsInf(value, -1):
		return append(output, "-Infinity"...)
	}
	digitCount, fixedLimit, bitSize := Float8Digits, 1e15, 8*int(t.Length)
	if t.Is(Float4) {
		digitCount, fixedLimit = Float4Digits, 1e6
	}
	if settings.FloatDigitReduction > 0 {
		return strconv.AppendFloat(output, value, 'g', max(1, digitCount+1-settings.FloatDigitReduction), 64)
	}
	magnitude := math.Abs(value)
	if magnitude >= fixedLimit || magnitude != 0 && magnitude < 1e-4 && (bitSize == 64 || float32(magnitude) < 1e-4) {
		return appendScientific(output, value, bitSize)
	}
	return strconv.AppendFloat(output, value, 'f', -1, bitSize)
}

// appendScientific writes the fewest digits that are strictly nearer to value than to its neighbors. Go also
// accepts a midpoint, such as 1e23, that rounds to value.
func appendScientific(output []byte, value float64, bitSize int) []byte {
	text := strconv.FormatFloat(value, 'e', -1, bitSize)
	for precision := strings.IndexByte(strings.TrimPrefix(text, "-"), 'e') - 1; isMidpoint(text, bitSize); precision++ {
		text = strconv.FormatFloat(value, 'e', max(precision, 1), bitSize)
	}
	return append(output, text...)
}

// isMidpoint reports whether text has exactly one more significant bit than a float of bitSize bits.
func isMidpoint(text string, bitSize int) bool {
	const workingPrecision = 128
	midpointBits := uint(54)
	if bitSize == 32 {
		midpointBits = 25
	}
	exact, _, err := big.ParseFloat(text, 10, workingPrecision, big.ToZero)
	return err == nil && exact.IsInt() && exact.Acc() == big.Exact && exact.MinPrec() == midpointBits
}

func appendUUID(output, value []byte) []byte {
	output = hex.AppendEncode(output, value[:4])
	for i := 4; i < 10; i += 2 {
		output = hex.AppendEncode(append(output, '-'), value[i:i+2])
	}
	return hex.AppendEncode(append(output, '-'), value[10:])
}
