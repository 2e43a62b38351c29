package datetime

import (
	"cmp"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/baltra/baltradb/internal/sqlstate"
)

// Reference is the session state that input depends on.
type Reference struct {
	Now      int64          // The timestamptz of 'now' and 'today'.
	Location *time.Location // The zone of input without one; nil means UTC.
}

// fieldSet records which fields the input has given, so that a repeated one is an error.
type fieldSet uint16

const (
	hasYear fieldSet = 1 << iota
	hasMonth
	hasDay
	hasTime
	hasZone
	hasEra
	hasMeridiem
	hasWeekday
	hasDate = hasYear | hasMonth | hasDay
)

// parser accumulates the fields of a date and time. Ambiguous dates are read as month, day, year.
type parser struct {
	reference  Reference
	isTimeOnly bool // Numbers are times, and the date is optional.

	present      fieldSet
	civil        Civil
	timeOfDay    int64
	offset       int            // Valid if hasZone is present and location is nil.
	location     *time.Location // A named zone.
	infinity     int64          // Nonzero for an infinite timestamp.
	prefix       string         // "t" or "j", which say what the next number is.
	isBC         bool
	isPM         bool
	hasShortYear bool
	hasMonthName bool
	hasYearDay   bool // civil.Day counts from January 1.
}

// ParseDate is the input function of date.
func ParseDate(text string, reference Reference) (int64, error) {
	p := parser{reference: reference}
	if err := p.parse(text); err != nil {
		return 0, describeError(err, "date", text)
	}
	if p.infinity != 0 {
		return TimestampToDate(p.infinity), nil
	}
	if date := p.civil.ToDate(); IsDateInRange(date) {
		return date, nil
	}
	return 0, sqlstate.Errorf(sqlstate.DatetimeFieldOverflow, `date out of range: "%s"`, text)
}

// ParseTimestamp is the input function of timestamp, which ignores a zone, and of timestamptz.
func ParseTimestamp(text string, reference Reference, withZone bool) (int64, error) {
	p := parser{reference: reference}
	if err := p.parse(text); err != nil {
		if withZone {
			return 0, describeError(err, "timestamp with time zone", text)
		}
		return 0, describeError(err, "timestamp", text)
	}
	if p.infinity != 0 {
		return p.infinity, nil
	}
	date, timeOfDay := p.civil.ToDate(), p.timeOfDay
	if withZone && date <= endTimestampDay {
		timeOfDay -= int64(p.getOffset(date)) * Second
	}
	timestamp, err := Combine(date, timeOfDay)
	if err != nil {
		return 0, sqlstate.Errorf(sqlstate.DatetimeFieldOverflow, `timestamp out of range: "%s"`, text)
	}
	return timestamp, nil
}

// ParseTime is the input function of time and timetz. typeName is for error messages.
func ParseTime(text string, reference Reference, typeName string) (timeOfDay int64, offset int, err error) {
	p := parser{reference: reference, isTimeOnly: true}
	if err := p.parse(text); err != nil {
		return 0, 0, describeError(err, typeName, text)
	}
	date := TimestampToDate(ToLocal(reference.Now, reference.Location))
	if p.present&hasDate != 0 {
		date = min(p.civil.ToDate(), endTimestampDay)
	}
	return p.timeOfDay, p.getOffset(date), nil
}

func (p *parser) getOffset(date int64) int {
	if p.present&hasZone != 0 && p.location == nil {
		return p.offset
	}
	return GetLocalOffset(date*Day+p.timeOfDay, cmp.Or(p.location, p.reference.Location))
}

func (p *parser) parse(text string) error {
	if !p.isTimeOnly && p.parseISO(text) {
		return nil
	}
	return p.parseTokens(text)
}

func (p *parser) parseTokens(text string) error {
	var storage [8]token
	tokens, err := appendTokens(storage[:0], text)
	if err != nil {
		return err
	}
	for _, next := range tokens {
		if err := p.addToken(next); err != nil {
			return err
		}
	}
	return p.finish()
}

func (p *parser) mark(fields fieldSet) error {
	if p.present&fields != 0 {
		return errSyntax
	}
	p.present |= fields
	return nil
}

func (p *parser) addToken(next token) (err error) {
	prefix := p.prefix
	p.prefix = ""
	switch {
	case prefix == "j" && next.kind == tokenNumber:
		return p.addJulianDay(next.text)
	case prefix == "j" || prefix == "t" && (next.kind == tokenWord || next.kind == tokenSigned):
		return errSyntax
	case next.kind == tokenTime:
		if p.timeOfDay, err = parseClock(next.text); err != nil {
			return err
		}
		return p.mark(hasTime)
	case next.kind == tokenSigned:
		return p.addOffset(next.text)
	case next.kind == tokenWord:
		return p.addWord(next.text)
	case next.kind == tokenNumber:
		return p.addNumberToken(next.text)
	}
	return p.addDateToken(next.text)
}

func (p *parser) addOffset(text string) (err error) {
	if p.offset, err = parseOffset(text); err != nil {
		return err
	}
	return p.mark(hasZone)
}

func (p *parser) addDateToken(text string) error {
	expectsDate := p.present&(hasMonth|hasDay) != hasMonth|hasDay
	if p.isTimeOnly {
		expectsDate = p.present == 0 && strings.Count(text, "-") != 1
	}
	if expectsDate {
		return p.addDate(text)
	}
	if !isDigit(text[0]) {
		if p.location = LoadZone(text); p.location == nil {
			return NewUnknownZoneError(text)
		}
		return p.mark(hasZone)
	}
	index := strings.IndexByte(text, '-') // A time and an offset, such as 040506-08.
	if index < 0 {
		return errSyntax
	}
	return cmp.Or(p.addCompactTime(text[:index]), p.addOffset(text[index:]))
}

// NewUnknownZoneError returns the error for a name that is not a time zone.
func NewUnknownZoneError(name string) error {
	return sqlstate.Errorf(sqlstate.InvalidParameterValue, `time zone "%s" not recognized`, name)
}

// addDate reads delimited fields. A month name goes first, because it disambiguates the numbers.
func (p *parser) addDate(text string) error {
	var storage [4]string
	numbers := storage[:0]
	for text != "" {
		length := max(skipAny(text, 0, digitCharacters), skipAny(text, 0, letterCharacters))
		if isDigit(text[0]) {
			numbers = append(numbers, text[:length])
		} else if length > 0 {
			if p.civil.Month, p.hasMonthName = lookupMonth(text[:length]), true; p.civil.Month == 0 {
				return errSyntax
			}
			if err := p.mark(hasMonth); err != nil {
				return err
			}
		}
		text = text[max(length, 1):]
	}
	for _, number := range numbers {
		if p.present&hasDate == hasDate {
			return errSyntax
		}
		if err := p.addDateNumber(number); err != nil {
			return err
		}
	}
	if p.present&^hasZone != hasDate {
		return errSyntax
	}
	return nil
}

func (p *parser) addNumberToken(text string) error {
	hasPoint := strings.Contains(text, ".")
	switch date := p.present & hasDate; {
	case p.isTimeOnly || date == hasDate:
		return p.addCompactTime(text)
	case hasPoint && date == 0:
		return p.addDate(text)
	case len(text) >= 6 && date == 0:
		yearLength := len(text) - 4
		year, err := parseField(text[:yearLength])
		month, _ := parseField(text[yearLength : yearLength+2]) // The token consists of digits.
		day, _ := parseField(text[yearLength+2:])
		p.civil, p.hasShortYear = Civil{year, month, day}, yearLength == 2
		return cmp.Or(err, p.mark(hasDate))
	case hasPoint || len(text) == 6 && p.present&hasTime == 0:
		return p.addCompactTime(text)
	}
	return p.addDateNumber(text)
}

// addCompactTime reads HHMM or HHMMSS[.F].
func (p *parser) addCompactTime(text string) (err error) {
	switch digits, _, _ := strings.Cut(text, "."); len(digits) {
	case 4:
		text = digits[:2] + ":" + digits[2:] + ":00" + text[4:]
	case 6:
		text = digits[:2] + ":" + digits[2:4] + ":" + text[4:]
	default:
		return errSyntax
	}
	p.timeOfDay, err = parseClock(text)
	return cmp.Or(p.mark(hasTime), err)
}

// addDateNumber assigns a number to the date field that the earlier fields imply.
func (p *parser) addDateNumber(text string) error {
	value, err := parseField(text)
	if err != nil {
		return err
	}
	date, isLong := p.present&hasDate, len(text) >= 3
	switch {
	case date == hasYear && len(text) == 3 && value >= 1 && value <= 366:
		p.civil.Month, p.civil.Day, p.hasYearDay = 1, value, true
		return p.mark(hasMonth | hasDay)
	case date == hasMonth|hasDay || isLong && (date == 0 || date == hasMonth && p.hasMonthName):
		p.civil.Year, p.hasShortYear = value, !isLong
		return p.mark(hasYear)
	case date&hasMonth == 0:
		p.civil.Month = value
		return p.mark(hasMonth)
	}
	p.civil.Day = value
	return p.mark(hasDay)
}

func (p *parser) addJulianDay(text string) error {
	dayText, fractionDigits, hasFraction := strings.Cut(text, ".")
	day, dayErr := parseField(dayText)
	fraction, err := parseFraction(fractionDigits)
	p.setDate(int64(day) - JulianEpoch)
	if hasFraction {
		p.timeOfDay, err = int64(math.Round(fraction*Day)), cmp.Or(err, p.mark(hasTime))
	}
	return cmp.Or(dayErr, err, p.mark(hasDate))
}

func (p *parser) setDate(date int64) {
	p.civil = ToCivil(date)
	p.civil.Year, p.isBC = p.civil.GetEraYear(), p.civil.Year <= 0
}

// lookupName returns the one-based index of the name that word spells in full or in three letters, or 0.
func lookupName(names []string, word string) int {
	return 1 + slices.IndexFunc(names, func(name string) bool {
		return strings.EqualFold(name, word) || strings.EqualFold(name[:3], word)
	})
}

func lookupMonth(word string) int {
	if word == "sept" {
		return 9
	}
	return lookupName(MonthNames, word)
}

func (p *parser) addWord(word string) error {
	switch word {
	case "t", "j":
		if word == "t" && p.isTimeOnly && p.present&hasDate != 0 {
			return errSyntax
		}
		p.prefix = word
		return nil
	case "at", "on":
		return nil
	case "am", "pm":
		p.isPM = word == "pm"
		return p.mark(hasMeridiem)
	case "ad", "bc":
		p.isBC = word == "bc"
		return p.mark(hasEra)
	case "tues", "weds", "thur", "thurs":
		return p.mark(hasWeekday)
	case "allballs":
		return p.mark(hasTime | hasZone)
	case "now", "today", "tomorrow", "yesterday", "epoch", "infinity", "+infinity", "-infinity":
		return p.addSpecialValue(word)
	}
	if minutes, isAbbreviation := abbreviationOffsets[word]; isAbbreviation {
		p.offset = minutes * 60
		return p.mark(hasZone)
	}
	if month := lookupMonth(word); month != 0 {
		if p.present&(hasMonth|hasDay) == hasMonth && !p.hasMonthName { // The number before it was the day.
			p.civil.Day, p.present = p.civil.Month, p.present&^hasMonth|hasDay
		}
		p.civil.Month, p.hasMonthName = month, true
		return p.mark(hasMonth)
	}
	if lookupName(DayNames, word) != 0 {
		return p.mark(hasWeekday)
	}
	if p.location = loadZoneWord(word); p.location == nil {
		return errSyntax
	}
	return p.mark(hasZone)
}

func (p *parser) addSpecialValue(word string) error {
	if p.isTimeOnly && word != "now" {
		return errSyntax
	}
	today, timeOfDay := Split(ToLocal(p.reference.Now, p.reference.Location))
	fields := hasDate | hasTime | hasZone
	switch word {
	case "now":
		p.timeOfDay, p.offset = timeOfDay, GetOffset(p.reference.Now, p.reference.Location)
	case "epoch":
		today = UnixEpoch / Day
	case "today":
		fields = hasDate
	case "tomorrow":
		today, fields = today+1, hasDate
	case "yesterday":
		today, fields = today-1, hasDate
	default:
		p.infinity = getInfinity(word[0] != '-')
	}
	p.setDate(today)
	return p.mark(fields)
}

func (p *parser) finish() error {
	if p.present&hasMeridiem != 0 {
		if p.timeOfDay >= 13*Hour {
			return errFieldRange
		}
		p.timeOfDay %= 12 * Hour
		if p.isPM {
			p.timeOfDay += 12 * Hour
		}
	}
	switch {
	case p.timeOfDay > Day:
		return errFieldRange
	case p.prefix != "" || p.isTimeOnly && p.present&(hasTime|hasWeekday) != hasTime:
		return errSyntax
	case p.isTimeOnly && p.present&hasDate == 0:
		if p.location != nil && GetOffset(minDate*Day, p.location) != GetOffset(0, p.location) {
			return errSyntax // The offset depends on the date.
		}
		return nil
	}
	return p.finishDate()
}

func (p *parser) finishDate() error {
	civil := &p.civil
	switch {
	case p.present&hasYear == 0:
	case p.hasShortYear && !p.isBC:
		civil.Year = ExpandShortYear(civil.Year)
	case civil.Year == 0:
		return errFieldRange
	case p.isBC:
		civil.Year = 1 - civil.Year
	}
	if p.hasYearDay {
		*civil = ToCivil(civil.ToDate())
	}
	switch {
	case p.present&hasMonth != 0 && (civil.Month < 1 || civil.Month > monthsPerYear),
		p.present&hasDay != 0 && (civil.Day < 1 || civil.Day > 31):
		return errMonthOrDay
	case p.present&hasDate != hasDate:
		return errSyntax
	case !civil.IsValid():
		return errFieldRange
	}
	civil.Year = max(-maxYear, min(civil.Year, maxYear)) // It stays out of range, and arithmetic cannot overflow.
	return nil
}

// ExpandShortYear maps a two-digit year to 1970 through 2069.
func ExpandShortYear(year int) int { return 1970 + (year+30)%100 }
