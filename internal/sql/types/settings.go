package types

import "time"

// IntervalStyle is the setting that selects the output format of intervals.
type IntervalStyle uint8

// The supported interval styles.
const (
	IntervalStylePostgres IntervalStyle = iota
	IntervalStyleISO8601
)

// Settings is the session state that input and output depend on. The zero value is a default session in UTC.
// DateStyle is always "ISO, MDY", and bytea_output is always hex.
type Settings struct {
	Location            *time.Location // From LoadTimeZone; nil means UTC.
	TransactionTime     int64          // A timestamptz (see TimestampFromTime): now(), and the input 'now'.
	IntervalStyle       IntervalStyle
	FloatDigitReduction int         // max(0, 1 - extra_float_digits).
	Names               ObjectNames // If nil, reg* values are read and printed as numbers.
}

// ObjectNames converts between OIDs and names for the reg* types. aliasType is RegClass, RegType and so on.
type ObjectNames interface {
	// ResolveObjectName returns the OID of the object with the possibly qualified and quoted name.
	ResolveObjectName(aliasType *Type, name string) (OID, error)
	// FormatObjectName returns the object's name, or false if no object has the OID.
	FormatObjectName(aliasType *Type, oid OID) (string, bool)
}

// KeyOrder is the direction and NULL placement of one key column. The zero value is ASC NULLS LAST.
type KeyOrder struct {
	Descending bool
	NullsFirst bool
}
