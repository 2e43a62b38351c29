package builtins

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"unicode"

	"github.com/baltra/baltradb/internal/sql/types"
)

// registerTrigramExtension registers the similarity functions of pg_trgm.
func registerTrigramExtension(r *registry) {
	r.add("similarity(text, text) float4", binary(computeSimilarity))
	r.add("show_trgm(text) text[]", unary(func(ctx *Context, text string) (datum, error) {
		trigrams, err := collectTrigrams(ctx, text)
		var elements []datum
		for _, trigram := range slices.SortedFunc(maps.Keys(trigrams), func(a, b [3]rune) int { return slices.Compare(a[:], b[:]) }) {
			elements = append(elements, types.NewText(string(trigram[:])))
		}
		return types.NewArray(elements), err
	}))
}

// registerTrigramOperators registers pg_trgm's operators. Operators have no scope, so they exist without it.
func registerTrigramOperators(r *registry) {
	r.add("<->(text, text) float4", binary(func(ctx *Context, a, b string) (float64, error) {
		similarity, err := computeSimilarity(ctx, a, b)
		return float64(float32(1 - similarity)), err
	}))
	r.add("%(text, text) bool stable", binary(func(ctx *Context, a, b string) (bool, error) {
		const defaultThreshold = "0.3"
		setting, _ := ctx.Session.GetSetting("pg_trgm.similarity_threshold")
		threshold, err := types.Float8.ParseText(nil, cmp.Or(setting, defaultThreshold))
		if err != nil {
			return false, err
		}
		similarity, err := computeSimilarity(ctx, a, b)
		return similarity >= threshold.Float(), err
	}))
}

// collectTrigrams returns the trigrams of each lower-case word, which is padded with two spaces and one.
func collectTrigrams(ctx *Context, text string) (map[[3]rune]bool, error) {
	const entrySize = 32
	if err := ctx.checkAllocation(entrySize * len(text)); err != nil {
		return nil, err
	}
	trigrams := map[[3]rune]bool{}
	isSeparator := func(character rune) bool { return !unicode.IsLetter(character) && !unicode.IsDigit(character) }
	for word := range strings.FieldsFuncSeq(strings.ToLower(text), isSeparator) {
		window := [3]rune{' ', ' ', ' '}
		for _, character := range word + " " {
			window = [3]rune{window[1], window[2], character}
			trigrams[window] = true
		}
		if err := ctx.Meter.Step(len(word)); err != nil {
			return nil, err
		}
	}
	return trigrams, nil
}

func computeSimilarity(ctx *Context, a, b string) (float64, error) {
	first, err := collectTrigrams(ctx, a)
	if err != nil {
		return 0, err
	}
	second, err := collectTrigrams(ctx, b)
	commonCount := 0
	for trigram := range second {
		if first[trigram] {
			commonCount++
		}
	}
	return float64(float32(commonCount) / float32(max(1, len(first)+len(second)-commonCount))), err
}
