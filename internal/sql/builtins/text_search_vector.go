package builtins

import (
	"slices"

	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sql/types/textsearch"
	"github.com/baltra/baltradb/internal/sqlstate"
)

const zeroLengthCharacterString sqlstate.Code = "2200F"

func registerTSVectorEditing(r *registry) {
	r.add("|| tsvector_concat(tsvector, tsvector) tsvector", adaptFallibleBinary(textsearch.Vector.Concatenate))
	r.add("length(tsvector) int4", adaptPureUnary(func(vector textsearch.Vector) int { return len(vector) }))
	r.add("strip(tsvector) tsvector", adaptPureUnary(func(vector textsearch.Vector) textsearch.Vector {
		for i := range vector {
			vector[i].Occurrences = nil
		}
		return vector
	}))
	r.add("setweight(tsvector, char) tsvector", adaptFallibleBinary(func(vector textsearch.Vector, letter string) (textsearch.Vector, error) {
		return setWeight(vector, letter, func(textsearch.Entry) bool { return true })
	}))
	r.add("setweight(tsvector, char, text[]) tsvector",
		adaptTernary(func(_ *Context, vector textsearch.Vector, letter string, lexemes *types.Array) (textsearch.Vector, error) {
			return setWeight(vector, letter, selectLexemes(lexemes.Elements...))
		}))
	r.add("ts_delete(tsvector, text) tsvector", adaptPureBinary(func(vector textsearch.Vector, lexeme datum) textsearch.Vector {
		return slices.DeleteFunc(vector, selectLexemes(lexeme))
	}))
	r.add("ts_delete(tsvector, text[]) tsvector", adaptPureBinary(func(vector textsearch.Vector, lexemes *types.Array) textsearch.Vector {
		return slices.DeleteFunc(vector, selectLexemes(lexemes.Elements...))
	}))
	r.add("ts_filter(tsvector, char[]) tsvector", adaptFallibleBinary(filterByWeight))
	r.add("tsvector_to_array(tsvector) text[]", adaptPureUnary(func(vector textsearch.Vector) datum {
		return mapToArray(vector, func(entry textsearch.Entry) datum { return types.NewText(entry.Lexeme) })
	}))
	r.add("array_to_tsvector(text[]) tsvector", adaptFallibleUnary(convertArrayToVector))
	r.add("unnest(tsvector) table(lexeme text, positions int2[], weights text[])", adaptRows(func(ctx *Context, args []datum) (RowIterator, error) {
		vector := args[0].GetTSVector()
		return iterateList(ctx, len(vector), func(index int, row []datum) error {
			row[0], row[1], row[2] = types.NewText(vector[index].Lexeme), types.Null, types.Null
			if occurrences := vector[index].Occurrences; len(occurrences) > 0 {
				row[1] = mapToArray(occurrences, func(o textsearch.Occurrence) datum { return newInt(o.GetPosition()) })
				row[2] = mapToArray(occurrences, func(o textsearch.Occurrence) datum { return types.NewText(o.GetWeight().String()) })
			}
			return nil
		})
	}))
}

func mapToArray[T any](items []T, convert func(T) datum) datum {
	elements := make([]datum, len(items))
	for i, item := range items {
		elements[i] = convert(item)
	}
	return types.NewArray(elements)
}

// selectLexemes returns the predicate that accepts the entries of lexemes.
func selectLexemes(lexemes ...datum) func(textsearch.Entry) bool {
	isListed := map[string]bool{}
	for _, lexeme := range lexemes {
		isListed[lexeme.GetText()] = true
	}
	return func(entry textsearch.Entry) bool { return isListed[entry.Lexeme] }
}

func parseWeight(letter string) (textsearch.Weight, error) {
	weight, isValid := textsearch.ParseWeight((letter + "\x00")[0])
	if !isValid {
		return 0, sqlstate.Errorf(sqlstate.InvalidParameterValue, `unrecognized weight: "%s"`, types.Char.FormatText(nil, types.NewText(letter)))
	}
	return weight, nil
}

func setWeight(vector textsearch.Vector, letter string, isSelected func(textsearch.Entry) bool) (textsearch.Vector, error) {
	weight, err := parseWeight(letter)
	for _, entry := range vector {
		if isSelected(entry) {
			for i, occurrence := range entry.Occurrences {
				entry.Occurrences[i] = textsearch.NewOccurrence(occurrence.GetPosition(), weight)
			}
		}
	}
	return vector, err
}

func filterByWeight(vector textsearch.Vector, letters *types.Array) (textsearch.Vector, error) {
	var isKept [len(textsearch.DefaultWeights)]bool
	for _, letter := range letters.Elements {
		if letter.IsNull() {
			return nil, sqlstate.Errorf(sqlstate.NullValueNotAllowed, "weight array may not contain nulls")
		}
		weight, err := parseWeight(letter.GetText())
		if err != nil {
			return nil, err
		}
		isKept[weight] = true
	}
	for i := range vector {
		vector[i].Occurrences = slices.DeleteFunc(vector[i].Occurrences, func(o textsearch.Occurrence) bool { return !isKept[o.GetWeight()] })
	}
	return slices.DeleteFunc(vector, func(entry textsearch.Entry) bool { return len(entry.Occurrences) == 0 }), nil
}

func convertArrayToVector(lexemes *types.Array) (textsearch.Vector, error) {
	var builder textsearch.VectorBuilder
	for _, lexeme := range lexemes.Elements {
		if lexeme.IsNull() {
			return nil, sqlstate.Errorf(sqlstate.NullValueNotAllowed, "lexeme array may not contain nulls")
		} else if lexeme.GetText() == "" {
			return nil, sqlstate.Errorf(zeroLengthCharacterString, "lexeme array may not contain empty strings")
		}
		if err := builder.Add(lexeme.GetText()); err != nil {
			return nil, err
		}
	}
	return builder.Finish(), nil
}
