// Package datetime implements PostgreSQL's dates, times, timestamps and intervals in the proleptic Gregorian
// calendar. A date is a count of days since 2000-01-01, and a timestamp a count of microseconds since then.
package datetime

import (
	"math"
	"time"

	"github.com/baltra/baltradb/internal/sqlstate"
)

// Durations in microseconds.
const (
	Millisecond = 1000
	Second      = 1000 * Millisecond
	Minute      = 60 * Second
	Hour        = 60 * Minute
	Day         = 24 * Hour
)

// The infinite values.
const (
	DateInfinity              = math.MaxInt32
	DateNegativeInfinity      = math.MinInt32
	TimestampInfinity         = math.MaxInt64
	TimestampNegativeInfinity = math.MinInt64
)

const (
	// JulianEpoch is the Julian day of 2000-01-01.
	JulianEpoch = 2451545
	// UnixEpoch is the timestamp of 1970-01-01.
	UnixEpoch = -946684800 * Second

	secondsPerDay   = Day / Second
	daysPerMonth    = 30 // When an interval's months are compared with or converted to days.
	monthsPerYear   = 12
	minDate         = -JulianEpoch
	endDate         = 2147483494 - JulianEpoch
	endTimestampDay = 109203528 - JulianEpoch
	maxYear         = 5874898
)

// MonthNames and DayNames are indexed by month - 1 and by time.Weekday.
var (
	MonthNames = []string{"January", "February", "March", "April", "May", "June", "July", "August", "September",
		"October", "November", "December"}
	DayNames = []string{"Sunday", "Monday", "Tuesday", "Wednesday", "Thursday", "Friday", "Saturday"}
)

// Civil is a calendar date. Year 0 is 1 BC.
type Civil struct {
	Year, Month, Day int
}

// NewRangeError returns the error for an overflow of the named type.
func NewRangeError(typeName string) error {
	return sqlstate.Errorf(sqlstate.DatetimeFieldOverflow, "%s out of range", typeName)
}

// FloorDivide returns the quotient rounded toward negative infinity and the remainder. divisor must be positive.
func FloorDivide(dividend, divisor int64) (quotient, remainder int64) {
	quotient, remainder = dividend/divisor, dividend%divisor
	if remainder < 0 {
		return quotient - 1, remainder + divisor
	}
	return quotient, remainder
}

// FromTime returns the timestamp of an instant.
func FromTime(instant time.Time) int64 { return instant.UnixMicro() + UnixEpoch }

// getMidnight returns the start of a date in UTC, for calendar computations.
func getMidnight(date int64) time.Time {
	return time.Unix(date*secondsPerDay-UnixEpoch/Second, 0).UTC()
}

// ToCivil returns the calendar fields of a finite date.
func ToCivil(date int64) Civil {
	year, month, day := getMidnight(date).Date()
	return Civil{year, int(month), day}
}

// ToDate returns c as a date. A month or day beyond its range carries over.
func (c Civil) ToDate() int64 {
	midnight := time.Date(c.Year, time.Month(c.Month), c.Day, 0, 0, 0, 0, time.UTC)
	return (midnight.Unix() + UnixEpoch/Second) / secondsPerDay
}

// IsValid reports whether c names a day of the calendar.
func (c Civil) IsValid() bool {
	return c.Month >= 1 && c.Month <= monthsPerYear && c.Day >= 1 && (c.Day <= 28 || c.Day <= c.getMonthLength())
}

func (c Civil) getMonthLength() int {
	return time.Date(c.Year, time.Month(c.Month+1), 0, 0, 0, 0, 0, time.UTC).Day()
}

// GetEraYear returns the year as it is written: 1 for 1 BC.
func (c Civil) GetEraYear() int { return max(c.Year, 1-c.Year) }

// GetWeekday returns the day of the week of a finite date, 0 for Sunday.
func GetWeekday(date int64) int { return int(getMidnight(date).Weekday()) }

// GetISOWeekday returns the day of the week of a finite date, from 1 for Monday to 7.
func GetISOWeekday(date int64) int { return (GetWeekday(date)+6)%7 + 1 }

// GetYearDay returns the day of the year of a finite date, from 1.
func GetYearDay(date int64) int { return getMidnight(date).YearDay() }

// GetISOWeek returns the ISO 8601 year and week of a finite date.
func GetISOWeek(date int64) (year, week int) { return getMidnight(date).ISOWeek() }

// IsFiniteDate reports whether date is not one of the infinities.
func IsFiniteDate(date int64) bool { return date != DateInfinity && date != DateNegativeInfinity }

// IsFinite reports whether timestamp is not one of the infinities.
func IsFinite(timestamp int64) bool {
	return timestamp != TimestampInfinity && timestamp != TimestampNegativeInfinity
}

// IsDateInRange reports whether date is a valid finite date.
func IsDateInRange(date int64) bool { return date >= minDate && date < endDate }

// IsInRange reports whether timestamp is a valid finite timestamp.
func IsInRange(timestamp int64) bool {
	return timestamp >= minDate*Day && timestamp < endTimestampDay*Day
}

// CheckRange returns timestamp, or an error if it is not a valid finite timestamp.
func CheckRange(timestamp int64) (int64, error) {
	if !IsInRange(timestamp) {
		return 0, NewRangeError("timestamp")
	}
	return timestamp, nil
}

// Split returns the date and time of day of a finite timestamp.
func Split(timestamp int64) (date, timeOfDay int64) { return FloorDivide(timestamp, Day) }

// Combine returns the timestamp of a time, which is within a few days of 0, on a finite date.
func Combine(date, timeOfDay int64) (int64, error) {
	if date < minDate-1 || date > endTimestampDay {
		return 0, NewRangeError("timestamp")
	}
	return CheckRange(date*Day + timeOfDay)
}

// DateToTimestamp returns the start of a date.
func DateToTimestamp(date int64) (int64, error) {
	switch {
	case !IsFiniteDate(date):
		return getInfinity(date > 0), nil
	case date >= endTimestampDay:
		return 0, sqlstate.Errorf(sqlstate.DatetimeFieldOverflow, "date out of range for timestamp")
	}
	return date * Day, nil
}

// TimestampToDate returns the date of a timestamp.
func TimestampToDate(timestamp int64) int64 {
	date, _ := Split(timestamp)
	if !IsFinite(timestamp) {
		return max(DateNegativeInfinity, min(timestamp, DateInfinity))
	}
	return date
}

func getInfinity(isPositive bool) int64 {
	if isPositive {
		return TimestampInfinity
	}
	return TimestampNegativeInfinity
}

// RoundToPrecision rounds microseconds half away from zero to precision fractional digits of a second.
func RoundToPrecision(microseconds int64, precision int) int64 {
	unit := int64(math.Pow10(6 - precision))
	if microseconds > math.MaxInt64-unit || microseconds < math.MinInt64+unit {
		return microseconds
	}
	if microseconds < 0 {
		return (microseconds - unit/2) / unit * unit
	}
	return (microseconds + unit/2) / unit * unit
}

// CountEraPeriods returns the number of c's year, century or millennium, whose length in years is given. It is
// negative for BC, and never 0.
func (c Civil) CountEraPeriods(length int) int {
	count := (c.GetEraYear() + length - 1) / length
	if c.Year <= 0 {
		return -count
	}
	return count
}
