package types

import "time"

// The declarations of this file are the package's contract. Their implementations replace them.

// ParseText is t's input function. It does not apply t's modifier (see ApplyTypmod). The result may alias text,
// which must be valid UTF-8 without NUL (see CheckEncoding).
func (t *Type) ParseText(settings *Settings, text string) (Datum, error) { panic("pending") }

// ParseBinary is t's receive function. It does not apply t's modifier. The result does not alias data.
func (t *Type) ParseBinary(data []byte) (Datum, error) { panic("pending") }

// AppendText appends the text output of d, which must not be NULL.
func (t *Type) AppendText(settings *Settings, output []byte, d Datum) []byte { panic("pending") }

// FormatText returns the text output of d, which must not be NULL.
func (t *Type) FormatText(settings *Settings, d Datum) string { panic("pending") }

// AppendBinary appends the binary wire format of d, which must not be NULL, without a length prefix.
func (t *Type) AppendBinary(output []byte, d Datum) []byte { panic("pending") }

// HasStableInput reports whether ParseText depends on Settings, so that its result must not enter a shared plan.
func (t *Type) HasStableInput() bool { panic("pending") }

// CheckEncoding returns PostgreSQL's error if text from a client is not valid UTF-8 or contains NUL.
func CheckEncoding(text string) error { panic("pending") }

// WithModifiers returns t with the modifiers of a type name, such as (10, 2) of numeric(10, 2).
func (t *Type) WithModifiers(modifiers []int32) (*Type, error) { panic("pending") }

// ApplyTypmod coerces d to t's modifier. An explicit cast truncates a long string; an assignment fails.
func (t *Type) ApplyTypmod(d Datum, explicit bool) (Datum, error) { panic("pending") }

// String returns t's name as error messages print it, without a modifier: "character varying".
func (t *Type) String() string { panic("pending") }

// FormatName returns t's name as format_type prints it with a modifier: "character varying(10)[]".
// A user-defined type is qualified unless its schema is public.
func (t *Type) FormatName() string { panic("pending") }

// QuoteIdentifier is quote_ident.
func QuoteIdentifier(name string) string { panic("pending") }

// QuoteLiteral is quote_literal.
func QuoteLiteral(text string) string { panic("pending") }

// Compare orders two non-NULL values of t's family. t must be comparable.
func (t *Type) Compare(a, b Datum) int { panic("pending") }

// GetComparator returns Compare specialized for t, for use in loops.
func (t *Type) GetComparator() func(a, b Datum) int { panic("pending") }

// Hash mixes d, which may be NULL, into seed. Values that compare equal hash equally within one process.
func (t *Type) Hash(seed uint64, d Datum) uint64 { panic("pending") }

// Identical reports whether two values of one type have the same representation. NULL is identical to NULL;
// 1.0 is not identical to 1.00.
func Identical(a, b Datum) bool { panic("pending") }

// AppendKey appends the order-preserving, prefix-free encoding of d, which may be NULL. Values of one family
// that compare equal encode equally, so a key cannot be decoded. The first byte is never 0x00 or 0xFF.
func (t *Type) AppendKey(key []byte, d Datum, order KeyOrder) []byte { panic("pending") }

// AppendTextPrefixKey appends the bytes that start the key of every FamilyText value that starts with prefix.
func AppendTextPrefixKey(key []byte, prefix string, order KeyOrder) []byte { panic("pending") }

// AppendValue appends the self-delimiting stored encoding of d, which may be NULL.
func AppendValue(output []byte, d Datum) []byte { panic("pending") }

// DecodeValue decodes the value at the start of data and returns the remaining bytes. The result aliases data,
// which must never be modified afterwards.
func (t *Type) DecodeValue(data []byte) (Datum, []byte, error) { panic("pending") }

// SkipValue returns the bytes after the value at the start of data.
func SkipValue(data []byte) ([]byte, error) { panic("pending") }

// TimestampFromTime returns the timestamptz representation of an instant.
func TimestampFromTime(instant time.Time) int64 { panic("pending") }

// LoadTimeZone resolves a value of the TimeZone setting: an IANA name in any case, a POSIX specification or a
// number of hours. The location's String is the value that SHOW prints.
func LoadTimeZone(name string) (*time.Location, error) { panic("pending") }

// NewFixedTimeZone returns the zone of SET TIME ZONE INTERVAL, offsetSeconds east of UTC.
func NewFixedTimeZone(offsetSeconds int) *time.Location { panic("pending") }

// GetElement returns the element at the subscripts, or NULL if they are out of bounds.
func (a *Array) GetElement(subscripts []int) Datum { panic("pending") }

// GetSlice returns a[lower:upper], with one bound of each kind per subscript. Bounds are clamped, so math.MinInt
// and math.MaxInt stand for omitted ones.
func (a *Array) GetSlice(lower, upper []int) Datum { panic("pending") }

// WithElement returns a copy of a with the element at the subscripts replaced. A nil a is an empty array.
func (a *Array) WithElement(subscripts []int, value Datum) (Datum, error) { panic("pending") }

// StackArrays returns ARRAY[a, b, ...] of arrays with equal dimensions.
func StackArrays(arrays []Datum) (Datum, error) { panic("pending") }
