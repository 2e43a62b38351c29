package datetime

import (
	"bytes"
	"strconv"
	"time"
)

// Style selects an output format of timestamps.
type Style uint8

// The styles.
const (
	StyleSQL  Style = iota // 2024-01-02 03:04:05+00
	StyleJSON              // 2024-01-02T03:04:05+00:00
)

// AppendPadded appends value with leading zeros up to width digits.
func AppendPadded(output []byte, value uint64, width int) []byte {
	if width == 2 && value < 100 {
		return append(output, byte('0'+value/10), byte('0'+value%10))
	}
	for limit := uint64(10); width > 1; width, limit = width-1, limit*10 {
		if value < limit {
			output = append(output, '0')
		}
	}
	return strconv.AppendUint(output, value, 10)
}

func appendInfinity(output []byte, value int64) []byte {
	if value < 0 {
		output = append(output, '-')
	}
	return append(output, "infinity"...)
}

func appendCivil(output []byte, civil Civil) []byte {
	output = append(AppendPadded(output, uint64(civil.GetEraYear()), 4), '-')
	output = append(AppendPadded(output, uint64(civil.Month), 2), '-')
	return AppendPadded(output, uint64(civil.Day), 2)
}

func appendEra(output []byte, civil Civil) []byte {
	if civil.Year <= 0 {
		return append(output, " BC"...)
	}
	return output
}

// AppendDate appends a date in ISO format.
func AppendDate(output []byte, date int64) []byte {
	if !IsFiniteDate(date) {
		return appendInfinity(output, date)
	}
	civil := ToCivil(date)
	return appendEra(appendCivil(output, civil), civil)
}

// AppendTime appends a non-negative number of microseconds as HH:MM:SS with a fraction if it is not zero.
func AppendTime(output []byte, microseconds int64) []byte {
	value := uint64(microseconds)
	output = append(AppendPadded(output, value/Hour, 2), ':')
	output = append(AppendPadded(output, value/Minute%60, 2), ':')
	return appendFraction(AppendPadded(output, value/Second%60, 2), value%Second)
}

func appendFraction(output []byte, microseconds uint64) []byte {
	if microseconds == 0 {
		return output
	}
	return bytes.TrimRight(AppendPadded(append(output, '.'), microseconds, 6), "0")
}

// AppendOffset appends seconds east of UTC as +HH, with minutes and seconds if they are not zero.
func AppendOffset(output []byte, offset int) []byte { return appendOffset(output, offset, StyleSQL) }

func appendOffset(output []byte, offset int, style Style) []byte {
	sign, seconds := byte('+'), uint64(max(offset, -offset))
	if offset < 0 {
		sign = '-'
	}
	output = AppendPadded(append(output, sign), seconds/3600, 2)
	if seconds%3600 != 0 || style == StyleJSON {
		output = AppendPadded(append(output, ':'), seconds/60%60, 2)
	}
	if seconds%60 != 0 {
		output = AppendPadded(append(output, ':'), seconds%60, 2)
	}
	return output
}

func appendLocal(output []byte, local int64, style Style) ([]byte, Civil) {
	date, timeOfDay := Split(local)
	civil := ToCivil(date)
	return AppendTime(append(appendCivil(output, civil), " T"[style]), timeOfDay), civil
}

// AppendTimestamp appends a timestamp without time zone.
func AppendTimestamp(output []byte, timestamp int64, style Style) []byte {
	if !IsFinite(timestamp) {
		return appendInfinity(output, timestamp)
	}
	return appendEra(appendLocal(output, timestamp, style))
}

// AppendTimestampTZ appends a timestamp as local time in location, with its offset.
func AppendTimestampTZ(output []byte, timestamp int64, location *time.Location, style Style) []byte {
	if !IsFinite(timestamp) {
		return appendInfinity(output, timestamp)
	}
	offset := GetOffset(timestamp, location)
	output, civil := appendLocal(output, timestamp+int64(offset)*Second, style)
	return appendEra(appendOffset(output, offset, style), civil)
}

// AppendText appends the interval in IntervalStyle postgres.
func (v Interval) AppendText(output []byte) []byte {
	if !v.IsFinite() {
		return appendInfinity(output, v.Microseconds)
	}
	start, previousIsNegative := len(output), false
	appendSeparator := func(value int64) {
		if len(output) > start {
			output = append(output, ' ')
		}
		if previousIsNegative && value > 0 {
			output = append(output, '+')
		}
		previousIsNegative = value < 0
	}
	for i, value := range [...]int32{v.Months / monthsPerYear, v.Months % monthsPerYear, v.Days} {
		if value == 0 {
			continue
		}
		appendSeparator(int64(value))
		output = append(strconv.AppendInt(output, int64(value), 10), [...]string{" year", " mon", " day"}[i]...)
		if value != 1 {
			output = append(output, 's')
		}
	}
	if v.Microseconds == 0 && len(output) > start {
		return output
	}
	appendSeparator(v.Microseconds)
	if v.Microseconds < 0 {
		return AppendTime(append(output, '-'), -v.Microseconds)
	}
	return AppendTime(output, v.Microseconds)
}

// AppendISO8601 appends the interval in IntervalStyle iso_8601.
func (v Interval) AppendISO8601(output []byte) []byte {
	if !v.IsFinite() {
		return appendInfinity(output, v.Microseconds)
	}
	if v == (Interval{}) {
		return append(output, "PT0S"...)
	}
	appendField := func(value int64, designator byte) {
		if value != 0 {
			output = append(strconv.AppendInt(output, value, 10), designator)
		}
	}
	output = append(output, 'P')
	appendField(int64(v.Months/monthsPerYear), 'Y')
	appendField(int64(v.Months%monthsPerYear), 'M')
	appendField(int64(v.Days), 'D')
	if v.Microseconds != 0 {
		output = append(output, 'T')
	}
	appendField(v.Microseconds/Hour, 'H')
	appendField(v.Microseconds/Minute%60, 'M')
	seconds := v.Microseconds % Minute
	if seconds == 0 {
		return output
	}
	if seconds < 0 {
		output, seconds = append(output, '-'), -seconds
	}
	return append(appendFraction(strconv.AppendInt(output, seconds/Second, 10), uint64(seconds%Second)), 'S')
}
