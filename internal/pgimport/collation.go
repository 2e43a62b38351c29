package pgimport

import (
	"context"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/baltra/baltradb/internal/sql/types/collation"
)

// A locale's name does not determine its order: en_US.UTF-8 sorts by code point under musl. So the source sorts these strings, which
// also reveal the common tailorings of other languages.
var (
	asciiProbes   = strings.Split("a|A|b|B|a c|ab|a-b|a_b|a.b|_a|aa|ae|az|ch|cz|d|h|i|I|j|ll|lz|v|vz|w|wa|y|z|Z|9|10|$|+", "|")
	unicodeProbes = strings.Split("å|ä|äz|æ|ą|ąa|ç|ça|č|ča|ć|ća|é|éa|ez|ł|ła|ñ|ña|nz|ö|öa|oz|ø|ő|ß|š|ša|sz|ü|üa|uz|ž|ža|cote|côte|coté|α|г|ґ|е|ё|ёа|ея|я|中|丁|あ", "|")
)

// makeProbeQuery returns the query of the sorted probes, and of whether the source converts letters as the target does.
func makeProbeQuery(isUnicode bool) string {
	probes, letters := asciiProbes, "lower('I') || upper('i') = 'iI'"
	if isUnicode {
		probes, letters = slices.Concat(asciiProbes, unicodeProbes), "lower('ÉI') || upper('éi') = 'éiÉI'"
	}
	return "SELECT json_build_object('SortedProbes', json_agg(probe ORDER BY probe), 'HasUnicodeLetters', " + letters + ") FROM unnest(string_to_array(" +
		quoteLiteral(strings.Join(probes, "|")) + ", '|')) probe"
}

// chooseOrder returns the order that is closest to that of sortedTexts, and the first two neighbors that it inverts, if any.
func chooseOrder(sortedTexts []string) (best collation.Order, inversion []string) {
	bestCount := len(sortedTexts)
	for order := range collation.OrderCount {
		var inversions []string
		for i := 1; i < len(sortedTexts); i++ {
			if order.Compare(sortedTexts[i-1], sortedTexts[i]) > 0 {
				inversions = append(inversions, sortedTexts[i-1], sortedTexts[i])
			}
		}
		if len(inversions)/2 < bestCount {
			best, bestCount, inversion = order, len(inversions)/2, inversions[:min(2, len(inversions))]
		}
	}
	return best, inversion
}

// A textColumn's Expression yields its compared text. Table and Name are quoted.
type textColumn struct{ Table, Name, Expression, Collation string }

// compareOrders reports whether the target sorts the probes, and the values of each text column, as the source does.
func (s *source) compareOrders(ctx context.Context, differences *differenceList) error {
	defaultOrder, inversion := chooseOrder(s.SortedProbes)
	if inversion != nil {
		differences.add(KindCollation, "locale %s sorts %q before %q, and the closest collation, %s, does not", s.Locale, inversion[0], inversion[1], collation.Locales[defaultOrder])
	}
	getOrder := func(column textColumn) collation.Order {
		return collation.Lookup(column.Collation).GetOrder(defaultOrder)
	}
	columns := slices.DeleteFunc(slices.Clone(s.TextColumns), func(column textColumn) bool {
		return column.Collation == collation.C.String() || inversion == nil && getOrder(column) == collation.CodePoints && column.Collation == collation.Default.String()
	})
	for batch := range slices.Chunk(columns, statementBatchLength) {
		var queries strings.Builder
		for _, column := range batch {
			queries.WriteString("SELECT " + column.Expression + " FROM ONLY " + column.Table + " WHERE " + column.Name + " IS NOT NULL GROUP BY 1 ORDER BY 1;")
		}
		results := s.connection.Exec(ctx, queries.String())
		for index := 0; results.NextResult(); index++ {
			compareColumnOrder(results.ResultReader(), batch[index], getOrder(batch[index]), differences)
		}
		if err := results.Close(); err != nil {
			return err
		}
	}
	return nil
}

// compareColumnOrder compares only neighbors, which suffices because order is transitive. The caller gets the error of sortedRows.
func compareColumnOrder(sortedRows *pgconn.ResultReader, column textColumn, order collation.Order, differences *differenceList) {
	var previous string
	var example [2]string
	valueCount, inversionCount := 0, 0
	for ; sortedRows.NextRow(); valueCount++ {
		value := string(sortedRows.Values()[0])
		if valueCount > 0 && order.Compare(previous, value) > 0 {
			if inversionCount++; inversionCount == 1 {
				example = [2]string{previous, value}
			}
		}
		previous = value
	}
	if inversionCount > 0 {
		differences.add(KindCollation, "column %s.%s sorts differently at %d of its %d values: the source has %.40q before %.40q",
			column.Table, column.Name, inversionCount, valueCount, example[0], example[1])
	}
}
