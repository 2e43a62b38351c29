package builtins

import (
	"cmp"
	"math"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"

	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sql/types/collation"
	"github.com/baltra/baltradb/internal/sqlstate"
)

func registerStrings(r *registry) {
	r.add("|| textcat(text, text) text", adaptBinary(concatenate))
	r.addGeneric("||(anynonarray, text) text", concatenateAsText)
	r.addGeneric("||(text, anynonarray) text", concatenateAsText)
	r.add("length char_length character_length(text) int4", adaptPureUnary(utf8.RuneCountInString))
	r.add("length char_length character_length(bpchar) int4", adaptPureUnary(func(text string) int {
		return utf8.RuneCountInString(types.TrimPadding(text))
	}))
	for _, name := range []string{"text", "bpchar", "bytea"} {
		r.add("octet_length("+name+") int4", adaptPureUnary(datum.GetShallowSize))
	}
	r.add("bit_length(text) int4", adaptPureUnary(func(text string) int { return 8 * len(text) }))
	r.add("lower(text) text", mapCharacters(collation.Collation.ToLowerInContext))
	r.add("upper(text) text", mapCharacters(collation.Collation.ToUpperInContext))
	r.add("initcap(text) text", adaptUnary(capitalizeWords))
	r.add("reverse(text) text", adaptPureUnary(func(text string) string {
		// The runtime's conversions to and from []rune cannot be interrupted.
		var reversed strings.Builder
		reversed.Grow(len(text))
		for text != "" {
			_, size := utf8.DecodeLastRuneInString(text)
			reversed.WriteString(text[len(text)-size:])
			text = text[:len(text)-size]
		}
		return reversed.String()
	}))
	r.add("btrim(text, text = ' ') text", trimWith(strings.Trim, strings.TrimFunc))
	r.add("ltrim(text, text = ' ') text", trimWith(strings.TrimLeft, strings.TrimLeftFunc))
	r.add("rtrim(text, text = ' ') text", trimWith(strings.TrimRight, strings.TrimRightFunc))
	r.add("^@ starts_with(text, text) bool", adaptPureBinary(strings.HasPrefix))
	r.add("strpos position(text, text) int4", adaptPureBinary(findPosition))
	r.add("left(text, int4) text", adaptPureBinary(func(text string, count int) string { return text[:findSplit(text, count)] }))
	r.add("right(text, int4) text", adaptPureBinary(func(text string, count int) string {
		switch count {
		case 0:
			return ""
		case math.MinInt32:
			return text // PostgreSQL's negation overflows.
		}
		return text[findSplit(text, -count):]
	}))
	registerSubstrings(r, "text", types.SkipCharacters, utf8.RuneCountInString)
	r.add("repeat(text, int4) text", adaptBinary(repeatText))
	r.add("lpad(text, int4, text = ' ') text", adaptTernary(func(ctx *Context, text string, length int, fill string) (string, error) {
		text, padding, err := computePadding(ctx, text, length, fill)
		return padding + text, err
	}))
	r.add("rpad(text, int4, text = ' ') text", adaptTernary(func(ctx *Context, text string, length int, fill string) (string, error) {
		text, padding, err := computePadding(ctx, text, length, fill)
		return text + padding, err
	}))
	r.add("replace(text, text, text) text", adaptTernary(replaceText))
	r.add("translate(text, text, text) text", adaptTernary(translateText))
	r.add("split_part(text, text, int4) text", adaptTernary(getPart))
	r.add("ascii(text) int4", adaptPureUnary(func(text string) int {
		character, _ := utf8.DecodeRuneInString(cmp.Or(text, "\x00"))
		return int(character)
	}))
	r.add("chr(int4) text", adaptFallibleUnary(convertCodePoint))
	r.add("normalize(text, text = NFC) text", adaptBinary(normalizeText))
	r.add("is_normalized(text, text = NFC) bool", adaptFallibleBinary(func(text, name string) (bool, error) {
		form, err := lookupNormalForm(name)
		return form.IsNormalString(text), err
	}))
	r.add("quote_ident(text) text", adaptPureUnary(types.QuoteIdentifier))
}

func concatenate(ctx *Context, a, b datum) (datum, error) {
	size := len(a.GetText()) + len(b.GetText())
	if size <= pieceSize {
		return types.NewText(a.GetText() + b.GetText()), ctx.checkAllocation(size)
	}
	joined, err := ctx.joinInPieces(size, nil, a.GetText(), b.GetText())
	return types.NewText(joined), err
}

// concatenateAsText casts both operands to text. The call is as volatile as those casts.
func concatenateAsText(call *Call) Implementation {
	left, _ := FindCast(call.ArgumentTypes[0], types.Text, Explicit) // Every type has a cast to text.
	right, _ := FindCast(call.ArgumentTypes[1], types.Text, Explicit)
	function := *call.Function
	function.Volatility, call.Function = max(left.Volatility, right.Volatility), &function
	return adaptBinary(func(ctx *Context, a, b datum) (result datum, err error) {
		if a, err = left.apply(ctx, a); err != nil {
			return types.Null, err
		}
		if b, err = right.apply(ctx, b); err != nil {
			return types.Null, err
		}
		return concatenate(ctx, a, b)
	})
}

// trimWith uses a set for many characters, because trim scans them for every character that it removes.
func trimWith(trim func(text, characters string) string, trimFunc func(string, func(rune) bool) string) Implementation {
	const maxScannedLength = 64
	return adaptPureBinary(func(text, characters string) string {
		if len(characters) <= maxScannedLength {
			return trim(text, characters)
		}
		isTrimmed := map[rune]bool{}
		for _, character := range characters {
			isTrimmed[character] = true
		}
		return trimFunc(text, func(character rune) bool { return isTrimmed[character] })
	})
}

func capitalizeWords(ctx *Context, text string) (string, error) {
	isInsideWord, alphanumeric := false, ctx.collation.GetClass("alnum")
	return strings.Map(func(character rune) rune {
		wasInsideWord := isInsideWord
		isInsideWord = alphanumeric.Contains(character)
		if wasInsideWord {
			return ctx.collation.ToLowerRune(character)
		}
		return ctx.collation.ToUpperRune(character)
	}, text), nil
}

func findPosition(text, part string) int {
	offset := strings.Index(text, part)
	if offset < 0 {
		return 0
	}
	return utf8.RuneCountInString(text[:offset]) + 1
}

// findSplit returns the byte offset after count characters, or before the last -count.
func findSplit(text string, count int) int {
	if count < 0 {
		count += utf8.RuneCountInString(text)
	}
	return types.SkipCharacters(text, max(count, 0))
}

// registerSubstrings serves text and bytea. skip converts an index to a byte offset, and count measures a value.
func registerSubstrings(r *registry, typeName string, skip func(text string, index int) int, count func(string) int) {
	newLengthError := func() error { return sqlstate.Errorf(sqlstate.SubstringError, "negative substring length not allowed") }
	cut := func(_ *Context, text string, start, length int) (string, error) {
		if length < 0 {
			return "", newLengthError()
		}
		text = text[skip(text, max(start-1, 0)):]
		return text[:skip(text, max(length+min(start-1, 0), 0))], nil
	}
	overlay := func(ctx *Context, args []datum) (datum, error) {
		text, start, length := args[0].GetText(), getInt(args[2]), count(args[1].GetText())
		if len(args) > 3 {
			length = getInt(args[3])
		}
		if start <= 0 {
			return types.Null, newLengthError()
		}
		if _, err := getIntegerRange(types.Int4).check(int64(start + length)); err != nil {
			return types.Null, err
		}
		return concatenate(ctx, types.NewText(text[:skip(text, start-1)]+args[1].GetText()),
			types.NewText(text[skip(text, max(start+length-1, 0)):]))
	}
	add := func(signature string, implementation Implementation) {
		r.add(strings.ReplaceAll(signature, "T", typeName), implementation)
	}
	names := "substr substring"
	if typeName == "bit" {
		names = "substring"
	}
	add(names+"(T, int4, int4) T", adaptTernary(cut))
	add(names+"(T, int4) T", adaptBinary(func(ctx *Context, text string, start int) (string, error) {
		return cut(ctx, text, start, math.MaxInt64/2)
	}))
	add("overlay(T, T, int4) T", adaptScalar(overlay))
	add("overlay(T, T, int4, int4) T", adaptScalar(overlay))
}

// computePadding returns text cut to length characters, and the repetitions of fill that extend it to length.
func computePadding(ctx *Context, text string, length int, fill string) (kept, padding string, err error) {
	missingCount, fillLength := length-utf8.RuneCountInString(text), utf8.RuneCountInString(fill)
	if missingCount <= 0 || fill == "" {
		return text[:types.SkipCharacters(text, max(length, 0))], "", nil
	}
	padding, err = repeatText(ctx, fill, missingCount/fillLength)
	return text, padding + fill[:types.SkipCharacters(fill, missingCount%fillLength)], err
}

func replaceText(ctx *Context, text, old, replacement string) (string, error) {
	if old == "" {
		return text, nil
	}
	if err := ctx.checkAllocation(len(text) + strings.Count(text, old)*(len(replacement)-len(old))); err != nil {
		return "", err
	}
	return strings.ReplaceAll(text, old, replacement), nil
}

func translateText(_ *Context, text, from, to string) (string, error) {
	const deleted = -1
	replacements := map[rune]rune{}
	for _, character := range from {
		target, size := utf8.DecodeRuneInString(to)
		to = to[size:]
		if size == 0 {
			target = deleted
		}
		if _, exists := replacements[character]; !exists {
			replacements[character] = target
		}
	}
	return strings.Map(func(character rune) rune {
		if replacement, exists := replacements[character]; exists {
			return replacement
		}
		return character
	}, text), nil
}

func getPart(_ *Context, text, delimiter string, position int) (string, error) {
	switch {
	case position == 0:
		return "", sqlstate.Errorf(sqlstate.InvalidParameterValue, "field position must not be zero")
	case delimiter == "" && (position == 1 || position == -1):
		return text, nil
	case delimiter == "":
		return "", nil
	case position < 0:
		position += strings.Count(text, delimiter) + 2
	}
	for part := range strings.SplitSeq(text, delimiter) {
		if position--; position == 0 {
			return part, nil
		}
	}
	return "", nil
}

func convertCodePoint(code int) (string, error) {
	switch {
	case code < 0:
		return "", sqlstate.Errorf(sqlstate.InvalidParameterValue, "character number must be positive")
	case code == 0:
		return "", sqlstate.Errorf(sqlstate.ProgramLimitExceeded, "null character not permitted")
	case code > unicode.MaxRune:
		return "", sqlstate.Errorf(sqlstate.ProgramLimitExceeded, "requested character too large for encoding: %d", code)
	case !utf8.ValidRune(rune(code)):
		return "", sqlstate.Errorf(sqlstate.ProgramLimitExceeded, "requested character not valid for encoding: %d", code)
	}
	return string(rune(code)), nil
}

// normalizeText works in pieces, because one character can become 18.
func normalizeText(ctx *Context, text, name string) (datum, error) {
	form, err := lookupNormalForm(name)
	var output []byte
	for ; text != "" && err == nil; err = ctx.Meter.Step(pieceSize / 4) {
		if len(text) <= pieceSize {
			return types.NewBytes(form.AppendString(output, text)), nil
		}
		end := pieceSize
		for end < min(len(text), pieceSize+utf8.UTFMax) && !utf8.RuneStart(text[end]) {
			end++
		}
		const maxExpansion = 11
		output, text = form.AppendString(ctx.ReserveSpace(output, maxExpansion*end), text[:end]), text[end:]
	}
	return types.NewBytes(output), err
}

func lookupNormalForm(name string) (norm.Form, error) {
	forms := map[string]norm.Form{"NFC": norm.NFC, "NFD": norm.NFD, "NFKC": norm.NFKC, "NFKD": norm.NFKD}
	if form, exists := forms[strings.ToUpper(name)]; exists {
		return form, nil
	}
	return norm.NFC, sqlstate.Errorf(sqlstate.InvalidParameterValue, "invalid normalization form: %.1000s", name)
}
