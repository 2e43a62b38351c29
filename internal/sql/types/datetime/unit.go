package datetime

import "strings"

// Unit is a field of a date, time or interval.
type Unit uint8

// The units. Those up to UnitMillennium are spans of time, in ascending order.
const (
	UnitNone Unit = iota
	UnitMicrosecond
	UnitMillisecond
	UnitSecond
	UnitMinute
	UnitHour
	UnitDay
	UnitWeek
	UnitMonth
	UnitQuarter
	UnitYear
	UnitDecade
	UnitCentury
	UnitMillennium
	UnitEpoch
	UnitDayOfWeek
	UnitISODayOfWeek
	UnitDayOfYear
	UnitISOYear
	UnitJulian
	UnitZone
	UnitZoneHour
	UnitZoneMinute
)

var unitsByName = func() map[string]Unit {
	units := map[string]Unit{}
	for unit, names := range map[Unit]string{
		UnitMicrosecond: "microsecon us usec usecs usecond useconds",
		UnitMillisecond: "millisecon ms msec msecs msecond mseconds",
		UnitSecond:      "s sec secs second seconds", UnitMinute: "m min mins minute minutes",
		UnitHour: "h hr hrs hour hours", UnitDay: "d day days", UnitWeek: "w week weeks",
		UnitMonth: "mon mons month months", UnitQuarter: "qtr quarter", UnitYear: "y yr yrs year years",
		UnitDecade: "dec decs decade decades", UnitCentury: "c cent century centuries",
		UnitMillennium: "mil mils millennia millennium", UnitEpoch: "epoch", UnitDayOfWeek: "dow",
		UnitISODayOfWeek: "isodow", UnitDayOfYear: "doy", UnitISOYear: "isoyear", UnitJulian: "j jd julian",
		UnitZone: "timezone", UnitZoneHour: "timezone_h", UnitZoneMinute: "timezone_m",
	} {
		for name := range strings.FieldsSeq(names) {
			units[name] = unit
		}
	}
	return units
}()

// LookupUnit returns the unit with the given name, or UnitNone. As in PostgreSQL, 10 characters are compared.
func LookupUnit(name string) Unit { return unitsByName[strings.ToLower(name[:min(len(name), 10)])] }

// unitLengths holds each span's length in the one field of Interval that measures it.
var unitLengths = [...]Interval{
	UnitMicrosecond: {Microseconds: 1}, UnitMillisecond: {Microseconds: Millisecond},
	UnitSecond: {Microseconds: Second}, UnitMinute: {Microseconds: Minute}, UnitHour: {Microseconds: Hour},
	UnitDay: {Days: 1}, UnitWeek: {Days: 7}, UnitMonth: {Months: 1}, UnitQuarter: {Months: 3},
	UnitYear: {Months: 12}, UnitDecade: {Months: 120}, UnitCentury: {Months: 1200}, UnitMillennium: {Months: 12000},
}

// IsSpan reports whether values can be truncated to u.
func (u Unit) IsSpan() bool { return u != UnitNone && u <= UnitMillennium }

// Truncate drops the parts of v that are smaller than unit, a span other than UnitWeek.
func (v Interval) Truncate(unit Unit) Interval {
	switch length := unitLengths[unit]; {
	case !v.IsFinite():
		return v
	case length.Months != 0:
		return Interval{Months: v.Months - v.Months%length.Months}
	case length.Days != 0:
		v.Microseconds = 0
	default:
		v.Microseconds -= v.Microseconds % length.Microseconds
	}
	return v
}

// TruncateLocal returns the start of the span that holds a finite local timestamp.
func TruncateLocal(local int64, unit Unit) (int64, error) {
	date, timeOfDay := Split(local)
	if unit < UnitDay {
		return local - timeOfDay%unitLengths[unit].Microseconds, nil
	}
	if unit == UnitWeek {
		date -= int64(GetISOWeekday(date) - 1)
	}
	if length := int64(unitLengths[unit].Months); length != 0 {
		civil := ToCivil(date)
		monthIndex := int64(civil.Year*monthsPerYear + civil.Month - 1)
		if unit >= UnitCentury {
			monthIndex -= monthsPerYear // Centuries and millennia start in year 1.
		}
		_, excess := FloorDivide(monthIndex, length)
		date = Civil{civil.Year, civil.Month - int(excess), 1}.ToDate()
	}
	return Combine(date, 0)
}
