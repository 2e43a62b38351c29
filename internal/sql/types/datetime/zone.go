package datetime

import (
	"cmp"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"
)

// abbreviationOffsets holds the common entries of PostgreSQL's default abbreviations, in minutes east of UTC.
var abbreviationOffsets = map[string]int{
	"z": 0, "zulu": 0, "ut": 0, "utc": 0, "uct": 0, "gmt": 0, "wet": 0, "bst": 60, "cet": 60, "met": 60, "wat": 60,
	"mez": 60, "cest": 120, "mest": 120, "mesz": 120, "eet": 120, "ist": 120, "sast": 120, "eest": 180, "idt": 180,
	"eat": 180, "pkt": 300, "npt": 345, "mmt": 390, "ict": 420, "hkt": 480, "myt": 480,
	"pht": 480, "awst": 480, "jst": 540, "kst": 540, "acst": 570, "aest": 600, "acdt": 630, "aedt": 660,
	"nzst": 720, "nzdt": 780, "brst": -120, "ndt": -150, "adt": -180, "brt": -180, "nst": -210,
	"ast": -240, "edt": -240, "est": -300, "cdt": -300, "cot": -300, "pet": -300, "cst": -360, "mdt": -360,
	"mst": -420, "pdt": -420, "pst": -480, "akdt": -480, "akst": -540, "hst": -600,
}

// abbreviationZones holds the abbreviations that stand for whichever offset their zone has.
var abbreviationZones = map[string]string{
	"sgt": "Asia/Singapore", "art": "America/Argentina/Buenos_Aires", "clt": "America/Santiago", "vet": "America/Caracas",
}

// moscowStandardTime is MSK, which was four hours east of UTC from 2011 to 2014, and never daylight saving time.
var moscowStandardTime = buildZone("MSK", "", []period{
	{0, 3 * 3600, "MSK", false}, {1301180400, 4 * 3600, "MSK", false}, {1414274400, 3 * 3600, "MSK", false},
})

var (
	posixZonePattern = regexp.MustCompile(`^(?:<([^>]*)>|([A-Za-z]*))([+-]?)0*(\d{1,3})(?::(\d\d?))?(?::(\d\d?))?$`)
	// posixRulePattern matches a zone with daylight saving time, and captures the two dates of the change.
	posixRulePattern = regexp.MustCompile(`^[A-Z]{3,9}[+-]?1?\d(?::[0-5]\d)?[A-Z]{3,9}(?:[+-]?1?\d(?::[0-5]\d)?)?` +
		`((?:,M(?:[1-9]|1[0-2])\.[1-5]\.[0-6](?:/-?\d\d?(?::[0-5]\d){0,2})?){2})?$`)
)

// loadZoneWord returns the zone of a lower-case IANA name, or of an abbreviation whose offset varies, or nil.
func loadZoneWord(word string) *time.Location {
	if word == "msk" {
		return moscowStandardTime
	}
	return loadNamedZone(cmp.Or(abbreviationZones[word], word))
}

// LoadZone returns the zone with an IANA name or a POSIX specification such as UTC+3, which is west of UTC, or nil.
func LoadZone(name string) *time.Location {
	if location := loadNamedZone(name); location != nil {
		return location
	}
	if rule := strings.ToUpper(name); posixRulePattern.MatchString(rule) {
		return buildZone(rule, rule, []period{{}})
	}
	match := posixZonePattern.FindStringSubmatch(name)
	if match == nil {
		return nil
	}
	var parts [3]int
	for i := range parts {
		parts[i], _ = strconv.Atoi(match[4+i]) // An absent part is 0.
	}
	if parts[0] >= 24*7 || parts[1] > 59 || parts[2] > 60 {
		return nil
	}
	offset := parts[0]*3600 + parts[1]*60 + parts[2]
	if match[3] != "-" {
		offset = -offset
	}
	return time.FixedZone(strings.ToUpper(name), offset)
}

// LoadZoneOrAbbreviation is LoadZone that first tries abbreviations such as PST.
func LoadZoneOrAbbreviation(name string) *time.Location {
	if minutes, isAbbreviation := abbreviationOffsets[strings.ToLower(name)]; isAbbreviation {
		if minutes == 0 {
			return time.UTC
		}
		return time.FixedZone(strings.ToUpper(name), minutes*60)
	}
	if location := loadZoneWord(strings.ToLower(name)); location != nil {
		return location
	}
	return LoadZone(name)
}

// LoadZoneOrOffset is LoadZoneOrAbbreviation in which +05 is east of UTC, as in a timestamp.
func LoadZoneOrOffset(name string) (*time.Location, error) {
	if strings.HasPrefix(name, "+") || strings.HasPrefix(name, "-") {
		if offset, err := parseOffset(name); err == nil {
			return NewFixedZone(offset), nil
		}
	} else if location := LoadZoneOrAbbreviation(name); location != nil && !isDigit(name[0]) {
		return location, nil
	}
	return nil, NewUnknownZoneError(name)
}

// NewFixedZone returns the zone offsetSeconds east of UTC, named as PostgreSQL names it: <+05:30>-05:30.
func NewFixedZone(offsetSeconds int) *time.Location {
	offset, posixSign := string(AppendOffset(nil, offsetSeconds)), '-'
	if offsetSeconds < 0 {
		posixSign = '+'
	}
	return time.FixedZone(fmt.Sprintf("<%s>%c%s", offset, posixSign, offset[1:]), offsetSeconds)
}

// ToTime returns a finite timestamptz in a location that is not nil.
func ToTime(timestamp int64, location *time.Location) time.Time {
	seconds, _ := FloorDivide(timestamp, Second)
	return time.Unix(seconds-UnixEpoch/Second, 0).In(location)
}

// GetOffset returns the seconds east of UTC at a finite timestamp. A nil location is UTC.
func GetOffset(timestamp int64, location *time.Location) int {
	if location == nil || location == time.UTC {
		return 0
	}
	_, offset := ToTime(timestamp, location).Zone()
	return offset
}

// GetAbbreviation returns the zone's abbreviation at a finite timestamp.
func GetAbbreviation(timestamp int64, location *time.Location) string {
	if location == nil {
		return "UTC"
	}
	name, _ := ToTime(timestamp, location).Zone()
	if match := posixZonePattern.FindStringSubmatch(name); match != nil && name == location.String() {
		return match[1] + match[2]
	}
	return name
}

// GetLocalOffset returns the offset of a local time. As in PostgreSQL, a skipped time takes the offset before
// the transition, and a repeated time the offset after it.
func GetLocalOffset(local int64, location *time.Location) int {
	before, after := GetOffset(local-Day, location), GetOffset(local+Day, location)
	if before == after || GetOffset(local-int64(after)*Second, location) == after {
		return after
	}
	if location == moscowStandardTime { // An abbreviation has the offset of the instant that its zone gives.
		return GetOffset(local-int64(before)*Second, location)
	}
	return before
}

// ToLocal converts a timestamptz to the timestamp that a clock in location shows.
func ToLocal(timestamp int64, location *time.Location) int64 {
	if !IsFinite(timestamp) {
		return timestamp
	}
	return timestamp + int64(GetOffset(timestamp, location))*Second
}

// FromLocal is the inverse of ToLocal.
func FromLocal(local int64, location *time.Location) (int64, error) {
	if !IsFinite(local) {
		return local, nil
	}
	return CheckRange(local - int64(GetLocalOffset(local, location))*Second)
}
