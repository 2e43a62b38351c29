package template

import (
	"cmp"
	"fmt"
	"math"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/baltra/baltradb/internal/sql/types/decimal"
	"github.com/baltra/baltradb/internal/sqlstate"
)

var numberKeywords = indexKeywords(", . 0 9 B C D EEEE FM G L MI PL PR RN SG SP S TH V")

// NumberFormat is a parsed template for numbers.
type NumberFormat struct {
	nodes    []node          // Keywords are in upper case, and ordinal holds their spelling.
	keywords map[string]node // The last node of each keyword.

	integerCount, fractionCount int // The digit positions before and after the point.
	shiftCount                  int // The digit positions after V, which integerCount includes.
	// firstZero and lastZero are the indexes of the first and last 0 among all digit positions, or -1.
	firstZero, lastZero int
	hasPoint            bool
	signKeyword         string // S, MI, SG, PR or empty.
	isSignLeading       bool
}

// ParseNumberFormat parses a template of to_char or to_number.
func ParseNumberFormat(template string) (*NumberFormat, error) {
	f := &NumberFormat{keywords: map[string]node{}, firstZero: -1, lastZero: -1}
	for isShifted := false; template != ""; {
		written := findKeyword(numberKeywords, template)
		next := node{keyword: strings.ToUpper(written), ordinal: written}
		template = template[len(written):]
		if written == "" {
			next, template = cutLiteral(template)
		}
		f.nodes, isShifted = append(f.nodes, next), isShifted || next.keyword == "V"
		f.keywords[next.keyword] = next
		if problem := f.addKeyword(next.keyword, isShifted); problem != "" {
			return nil, sqlstate.Errorf(sqlstate.SyntaxError, "%s", problem)
		}
	}
	return f, nil
}

func (f *NumberFormat) addKeyword(keyword string, isShifted bool) (problem string) {
	switch position := f.integerCount + f.fractionCount; keyword {
	case "0":
		f.lastZero = position
		if f.firstZero < 0 && !f.hasPoint {
			f.firstZero = position
		}
		fallthrough
	case "9":
		if f.hasPoint {
			f.fractionCount++
		} else {
			f.integerCount++
			if isShifted {
				f.shiftCount++
			}
		}
	case ".", "D":
		if f.hasPoint {
			return "multiple decimal points"
		}
		f.hasPoint = true
	case "S", "MI", "SG", "PR":
		if f.signKeyword != "" {
			return fmt.Sprintf(`cannot use "%s" and "%s" together`, f.signKeyword, keyword)
		}
		f.signKeyword = keyword
	}
	if keyword == "9" || keyword == "0" {
		f.isSignLeading = f.isSignLeading || f.signKeyword == "S" && !f.hasPoint
	}
	if f.hasPoint && isShifted {
		return `cannot use "V" and decimal point together`
	}
	return ""
}

// numberWriter is the state of formatting one number.
type numberWriter struct {
	*NumberFormat
	output     []byte
	digits     string // One per digit position; a space for a suppressed leading zero.
	position   int
	isNegative bool
	isFilled   bool
	omitsPoint bool
	hasStarted bool // A digit or the point has been written.
}

// Format is to_char.
func (f *NumberFormat) Format(value decimal.Decimal) ([]byte, error) {
	if _, isRoman := f.keywords["RN"]; isRoman && !value.IsFinite() {
		return nil, sqlstate.Errorf(sqlstate.FeatureNotSupported, "cannot convert %s to integer", value)
	} else if isRoman {
		if integer, fits := value.Int64(); !fits || integer != int64(int32(integer)) {
			return nil, sqlstate.Errorf(sqlstate.NumericValueOutOfRange, "integer out of range")
		}
	}
	return f.format(value, f.fractionCount)
}

// FormatFloat is to_char for a float, whose fraction ends at significantDigits and is rounded in binary.
func (f *NumberFormat) FormatFloat(value float64, significantDigits int) ([]byte, error) {
	integerText := strings.Replace(strconv.FormatFloat(math.Abs(value), 'f', 0, 64), "+Inf", "Infinity", 1)
	scale := max(0, min(f.fractionCount, significantDigits-len(integerText)))
	if _, isScientific := f.keywords["EEEE"]; isScientific {
		return f.formatScientific(decimal.FromFloat(value, f.fractionCount+1)), nil
	}
	rounded, err := decimal.Parse(strconv.FormatFloat(value, 'f', scale+f.shiftCount, 64))
	if err != nil {
		return nil, err
	}
	return f.format(rounded, scale)
}

// Scale multiplies value by ten for each digit that follows V.
func (f *NumberFormat) Scale(value decimal.Decimal) (decimal.Decimal, error) {
	return decimal.Multiply(value, decimal.NewPowerOfTen(f.shiftCount))
}

func (f *NumberFormat) format(value decimal.Decimal, scale int) ([]byte, error) {
	_, isFilled := f.keywords["FM"]
	if roman, isRoman := f.keywords["RN"]; isRoman {
		return formatRomanNumber(value, roman, isFilled), nil
	}
	if _, isScientific := f.keywords["EEEE"]; isScientific {
		return f.formatScientific(value), nil
	}
	value, err := f.Scale(value)
	if err != nil {
		return nil, err
	}
	value = value.Round(scale)
	w := numberWriter{
		NumberFormat: f,
		digits:       f.arrangeDigits(value, scale, isFilled),
		isNegative:   value.Sign() < 0,
		isFilled:     isFilled,
	}
	if _, isOrdinal := f.keywords["TH"]; isOrdinal && !value.IsFinite() && !w.isNegative && !f.hasPoint && !strings.HasPrefix(w.digits, "#") {
		return nil, sqlstate.Errorf(sqlstate.InvalidTextRepresentation, `"%s" is not a number`, value)
	}
	w.omitsPoint = isFilled && (scale == 0 || !value.IsFinite()) && !strings.HasPrefix(w.digits, "#")
	w.output = make([]byte, 0, len(f.nodes)+1)
	for _, next := range f.nodes {
		w.writeNode(next)
	}
	return w.output, nil
}

func (f *NumberFormat) arrangeDigits(value decimal.Decimal, scale int, isFilled bool) string {
	integer, fraction, _ := strings.Cut(value.Abs().String(), ".")
	if integer == "0" && f.hasPoint && f.integerCount > 0 {
		integer = ""
	}
	if len(integer) > f.integerCount {
		return strings.Repeat("#", f.integerCount+scale)
	}
	if isFilled {
		fraction = fraction[:min(len(fraction), max(len(strings.TrimRight(fraction, "0")), f.lastZero+1-f.integerCount))]
		if integer+fraction == "" && f.integerCount > 0 {
			integer = "0"
		}
	}
	if f.firstZero >= 0 {
		integer = strings.Repeat("0", max(0, f.integerCount-f.firstZero-len(integer))) + integer
	}
	return strings.Repeat(" ", f.integerCount-len(integer)) + integer + fraction
}

// write appends text, or omits it in fill mode if it is padding.
func (w *numberWriter) write(text string) {
	if text != " " || !w.isFilled {
		w.output = append(w.output, text...)
	}
}

func (w *numberWriter) writeSign(negative, positive string) {
	if w.isNegative {
		positive = negative
	}
	w.write(positive)
}

// writeSignificant writes a digit or the point, and the sign that is anchored before the first one.
func (w *numberWriter) writeSignificant(text string) {
	switch {
	case w.hasStarted:
	case w.signKeyword == "":
		w.writeSign("-", " ")
	case w.signKeyword == "PR":
		w.writeSign("<", " ")
	case w.isSignLeading:
		w.writeSign("-", "+")
	}
	w.output, w.hasStarted = append(w.output, text...), true
}

func (w *numberWriter) writeNode(next node) {
	switch next.keyword {
	case "":
		w.output = append(w.output, next.literal...)
	case "9", "0":
		if w.position < len(w.digits) && w.digits[w.position] != ' ' {
			w.writeSignificant(w.digits[w.position : w.position+1])
		} else if w.position < len(w.digits) {
			w.write(" ")
		}
		w.position++
		w.finishNumber()
	case ".", "D":
		if w.fractionCount > 0 && !w.omitsPoint && (w.isFilled || len(w.digits) > w.integerCount || strings.Trim(w.digits, "#") == "") {
			w.writeSignificant(".")
		}
	case ",", "G":
		if w.hasStarted {
			w.write(",")
		} else {
			w.write(" ")
		}
	case "L":
		w.output = append(w.output, ' ')
	case "MI":
		w.writeSign("-", " ")
	case "PL":
		w.writeSign(" ", "+")
	case "SG":
		w.writeSign("-", "+")
	case "TH":
		if tail, err := strconv.Atoi(strings.TrimSpace(w.digits[max(0, len(w.digits)-2):])); err == nil && !w.isNegative &&
			!w.hasPoint {
			w.write(getOrdinalSuffix(next.ordinal, tail))
		}
	}
}

// finishNumber writes the sign that is anchored after the last digit position.
func (w *numberWriter) finishNumber() {
	switch {
	case w.position != w.integerCount+w.fractionCount:
	case w.signKeyword == "PR":
		w.writeSign(">", " ")
	case w.signKeyword == "S" && !w.isSignLeading:
		w.writeSign("-", "+")
	}
}

func formatRomanNumber(value decimal.Decimal, keyword node, isFilled bool) []byte {
	const width, largest = 15, 3999
	text := strings.Repeat("#", width)
	if integer, fits := value.Int64(); fits && integer >= 1 && integer <= largest {
		text = formatRoman(int(integer))
	}
	if keyword.ordinal != keyword.keyword {
		text = strings.ToLower(text)
	}
	if isFilled {
		return []byte(text)
	}
	return fmt.Appendf(nil, "%*s", width, text)
}

func (f *NumberFormat) formatScientific(value decimal.Decimal) []byte {
	if !value.IsFinite() {
		return fmt.Appendf(nil, " %s.%s", strings.Repeat("#", f.integerCount), strings.Repeat("#", f.fractionCount+len("e+00")))
	}
	significand, exponent := value, 0
	if !value.IsZero() {
		var digits []byte
		digits, exponent = value.AppendSignificand(nil)
		significand, _ = decimal.Parse(string(digits[:1]) + "." + string(digits[1:min(len(digits), decimal.MaxScale)]))
	}
	sign := ' '
	if value.Sign() < 0 {
		sign = '-'
	}
	return fmt.Appendf(nil, "%c%se%+03d", sign, significand.Round(f.fractionCount), exponent)
}

// Parse is to_number. Input that does not match the template is skipped.
func (f *NumberFormat) Parse(input string) (decimal.Decimal, error) {
	var digits []byte
	isNegative, fractionCount := false, -1
	for _, next := range f.nodes {
		switch next.keyword {
		case "RN", "EEEE":
			return decimal.Decimal{}, sqlstate.Errorf(sqlstate.FeatureNotSupported, `"%s" not supported for input`, next.keyword)
		case "9", "0", ".", "D":
			input = strings.TrimPrefix(input, " ")
			if len(digits) == 0 && input != "" && (input[0] == '+' || input[0] == '-' || input[0] == '<' && f.signKeyword == "PR") {
				isNegative, input = input[0] != '+', input[1:]
			}
			switch character := cmp.Or(input, " ")[0]; {
			case character == '.' && f.hasPoint && fractionCount < 0:
				digits, fractionCount = append(digits, '.'), 0
			case character >= '0' && character <= '9' && fractionCount < f.fractionCount:
				digits = append(digits, character)
				if fractionCount >= 0 {
					fractionCount++
				}
			}
			input = input[min(1, len(input)):]
			isNegative = isNegative || f.signKeyword != "" && f.signKeyword != "PR" && len(digits) > 0 && strings.HasPrefix(input, "-")
		case ",", "G":
			if _, isFilled := f.keywords["FM"]; !isFilled {
				input = strings.TrimPrefix(input, ",")
			}
		case "MI", "PL", "SG":
			isNegative = isNegative || next.keyword != "PL" && strings.HasPrefix(input, "-")
			if next.keyword != "PL" || !strings.HasPrefix(input, "-") {
				input = skipDecoration(input, 1, "0123456789.,")
			}
		case "L":
			input = skipDecoration(input, 1, "0123456789.,+-")
		case "TH":
			input = skipDecoration(input, 2, "0123456789.,+-")
		case "":
			input = skipDecoration(input, utf8.RuneCountInString(next.literal), "")
		}
	}
	return f.finishParse(string(digits), isNegative)
}

func (f *NumberFormat) finishParse(digits string, isNegative bool) (decimal.Decimal, error) {
	sign := " "
	if isNegative {
		sign = "-"
	}
	value, err := decimal.Parse(sign + digits)
	if err == nil {
		value, err = value.Fit(f.integerCount+int(value.Scale), int(value.Scale))
	}
	if err != nil || f.shiftCount == 0 {
		return value, err
	}
	factor, err := decimal.Power(decimal.FromInt(10), decimal.FromInt(int64(-f.shiftCount)))
	if err != nil {
		return factor, err
	}
	return decimal.Multiply(value, factor)
}

// skipDecoration skips up to count characters, and stops at one of stops.
func skipDecoration(input string, count int, stops string) string {
	for offset, character := range input {
		if count--; count < 0 || strings.ContainsRune(stops, character) {
			return input[offset:]
		}
	}
	return ""
}
