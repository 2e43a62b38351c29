package datetime

import (
	"cmp"
	"math"
	"time"

	"github.com/baltra/baltradb/internal/sqlstate"
)

// Interval is a span of time. Its fields are independent, because months and days vary in length.
type Interval struct {
	Microseconds int64
	Days, Months int32
}

var (
	intervalInfinity         = Interval{math.MaxInt64, math.MaxInt32, math.MaxInt32}
	intervalNegativeInfinity = Interval{math.MinInt64, math.MinInt32, math.MinInt32}
)

func getInfiniteInterval(isPositive bool) Interval {
	if isPositive {
		return intervalInfinity
	}
	return intervalNegativeInfinity
}

// IsFinite reports whether v is not one of the infinities.
func (v Interval) IsFinite() bool { return v != intervalInfinity && v != intervalNegativeInfinity }

// NewInterval returns a finite interval, or an error if a field is out of range.
func NewInterval(months, days, microseconds int64) (Interval, error) {
	v := Interval{microseconds, int32(days), int32(months)}
	if int64(v.Days) != days || int64(v.Months) != months || !v.IsFinite() {
		return Interval{}, NewRangeError("interval")
	}
	return v, nil
}

// addChecked returns a + b, and false on overflow.
func addChecked(a, b int64) (int64, bool) { return a + b, (a+b > a) == (b > 0) }

// Normalize returns the length that intervals are compared by, as 24-hour days and a non-negative remainder.
func (v Interval) Normalize() (days, microseconds int64) {
	days, microseconds = FloorDivide(v.Microseconds, Day)
	return days + int64(v.Days) + int64(v.Months)*daysPerMonth, microseconds
}

// Compare orders intervals by length.
func (v Interval) Compare(other Interval) int {
	days, microseconds := v.Normalize()
	otherDays, otherMicroseconds := other.Normalize()
	return cmp.Or(cmp.Compare(days, otherDays), cmp.Compare(microseconds, otherMicroseconds))
}

// Negate returns -v.
func (v Interval) Negate() (Interval, error) {
	if !v.IsFinite() {
		return getInfiniteInterval(v.Months < 0), nil
	}
	if v.Microseconds == math.MinInt64 {
		return Interval{}, NewRangeError("interval")
	}
	return NewInterval(-int64(v.Months), -int64(v.Days), -v.Microseconds)
}

// Add returns v + other.
func (v Interval) Add(other Interval) (Interval, error) {
	switch {
	case !v.IsFinite() && (other.IsFinite() || v == other):
		return v, nil
	case v.IsFinite() && !other.IsFinite():
		return other, nil
	}
	microseconds, fits := addChecked(v.Microseconds, other.Microseconds)
	if !fits || !v.IsFinite() {
		return Interval{}, NewRangeError("interval")
	}
	return NewInterval(int64(v.Months)+int64(other.Months), int64(v.Days)+int64(other.Days), microseconds)
}

// Subtract returns v - other.
func (v Interval) Subtract(other Interval) (Interval, error) {
	negated, err := other.Negate()
	if err != nil {
		return Interval{}, err
	}
	return v.Add(negated)
}

// Multiply returns v * factor.
func (v Interval) Multiply(factor float64) (Interval, error) {
	if v.IsFinite() && !math.IsInf(factor, 0) {
		return v.scale(func(field float64) float64 { return field * factor })
	}
	product := float64(v.Compare(Interval{})) * factor
	if math.IsNaN(product) || product == 0 {
		return Interval{}, NewRangeError("interval")
	}
	return getInfiniteInterval(product > 0), nil
}

// Divide returns v / divisor.
func (v Interval) Divide(divisor float64) (Interval, error) {
	if divisor == 0 {
		return Interval{}, sqlstate.Errorf(sqlstate.DivisionByZero, "division by zero")
	}
	if !v.IsFinite() {
		return v.Multiply(1 / divisor)
	}
	return v.scale(func(field float64) float64 { return field / divisor })
}

// scale applies a linear function to each field, and cascades fractions of months and days to smaller units.
func (v Interval) scale(apply func(float64) float64) (Interval, error) {
	roundToMillionths := func(value float64) float64 { return math.RoundToEven(value*1e6) / 1e6 }
	months, monthFraction := math.Modf(apply(float64(v.Months)))
	days, dayFraction := math.Modf(apply(float64(v.Days)))
	extraDays, extraDayFraction := math.Modf(roundToMillionths(monthFraction * daysPerMonth))
	seconds := roundToMillionths((dayFraction + extraDayFraction) * secondsPerDay)
	carriedDays := math.Trunc(seconds / secondsPerDay)
	seconds -= carriedDays * secondsPerDay
	microseconds := math.RoundToEven(apply(float64(v.Microseconds)) + seconds*Second)
	if !fitsInt64(months) || !fitsInt64(days) || !fitsInt64(microseconds) {
		return Interval{}, NewRangeError("interval")
	}
	return NewInterval(int64(months), int64(days+extraDays+carriedDays), int64(microseconds))
}

func fitsInt64(value float64) bool { return value >= math.MinInt64 && value < math.MaxInt64 }

// propagateCarry moves whole multiples of ratio from low to high, and gives both the same sign.
func propagateCarry(high, low, ratio int64) (int64, int64) {
	high, low = high+low/ratio, low%ratio
	switch {
	case high > 0 && low < 0:
		return high - 1, low + ratio
	case high < 0 && low > 0:
		return high + 1, low - ratio
	}
	return high, low
}

// JustifyHours converts 24-hour periods to days.
func (v Interval) JustifyHours() (Interval, error) {
	if !v.IsFinite() {
		return v, nil
	}
	days, microseconds := propagateCarry(int64(v.Days), v.Microseconds, Day)
	return NewInterval(int64(v.Months), days, microseconds)
}

// JustifyDays converts 30-day periods to months.
func (v Interval) JustifyDays() (Interval, error) {
	if !v.IsFinite() {
		return v, nil
	}
	months, days := propagateCarry(int64(v.Months), int64(v.Days), daysPerMonth)
	return NewInterval(months, days, v.Microseconds)
}

// Justify applies both conversions, and gives all fields the same sign.
func (v Interval) Justify() (Interval, error) {
	if !v.IsFinite() {
		return v, nil
	}
	days, microseconds := propagateCarry(int64(v.Months)*daysPerMonth+int64(v.Days), v.Microseconds, Day)
	return NewInterval(days/daysPerMonth, days%daysPerMonth, microseconds)
}

// AddInterval adds months, then days, in location's local time, and then the microseconds.
func AddInterval(timestamp int64, v Interval, location *time.Location) (int64, error) {
	if !v.IsFinite() {
		if timestamp == getInfinity(v.Months < 0) {
			return 0, NewRangeError("timestamp")
		}
		return getInfinity(v.Months > 0), nil
	}
	if !IsFinite(timestamp) {
		return timestamp, nil
	}
	var err error
	if v.Months != 0 {
		timestamp, err = moveDate(timestamp, location, func(date int64) int64 { return addMonths(date, v.Months) })
	}
	if v.Days != 0 && err == nil {
		timestamp, err = moveDate(timestamp, location, func(date int64) int64 { return date + int64(v.Days) })
	}
	sum, fits := addChecked(timestamp, v.Microseconds)
	if err != nil || !fits {
		return 0, NewRangeError("timestamp")
	}
	return CheckRange(sum)
}

func moveDate(timestamp int64, location *time.Location, move func(date int64) int64) (int64, error) {
	date, timeOfDay := Split(ToLocal(timestamp, location))
	local, err := Combine(move(date), timeOfDay)
	if err != nil {
		return 0, err
	}
	return FromLocal(local, location)
}

// addMonths keeps the day of the month, or takes the last day of a shorter month.
func addMonths(date int64, months int32) int64 {
	civil := ToCivil(date)
	civil.Month += int(months)
	civil.Day = min(civil.Day, civil.getMonthLength())
	return civil.ToDate()
}

// SubtractTimestamps returns a - b in days and microseconds.
func SubtractTimestamps(a, b int64) (Interval, error) {
	if (!IsFinite(a) || !IsFinite(b)) && a != b {
		return getInfiniteInterval(a > b), nil
	}
	difference, fits := addChecked(a, -b)
	if !fits || !IsFinite(a) {
		return Interval{}, NewRangeError("interval")
	}
	return Interval{Microseconds: difference}.JustifyHours()
}

// ComputeAge returns a - b of two local timestamps in years, months and days.
func ComputeAge(a, b int64) (Interval, error) {
	if !IsFinite(a) || !IsFinite(b) {
		return SubtractTimestamps(a, b)
	}
	laterDate, laterTime := Split(max(a, b))
	earlierDate, earlierTime := Split(min(a, b))
	later, earlier := ToCivil(laterDate), ToCivil(earlierDate)
	months := (later.Year-earlier.Year)*monthsPerYear + later.Month - earlier.Month
	days, microseconds := later.Day-earlier.Day, laterTime-earlierTime
	if microseconds < 0 {
		days, microseconds = days-1, microseconds+Day
	}
	if days < 0 {
		months, days = months-1, days+earlier.getMonthLength()
	}
	age := Interval{microseconds, int32(days), int32(months)}
	if a < b {
		return age.Negate()
	}
	return age, nil
}
