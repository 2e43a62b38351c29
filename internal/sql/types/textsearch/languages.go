package textsearch

import (
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/blevesearch/bleve/v2/analysis"
	"github.com/blevesearch/bleve/v2/analysis/lang/da"
	"github.com/blevesearch/bleve/v2/analysis/lang/de"
	"github.com/blevesearch/bleve/v2/analysis/lang/es"
	"github.com/blevesearch/bleve/v2/analysis/lang/fi"
	"github.com/blevesearch/bleve/v2/analysis/lang/fr"
	"github.com/blevesearch/bleve/v2/analysis/lang/hu"
	"github.com/blevesearch/bleve/v2/analysis/lang/it"
	"github.com/blevesearch/bleve/v2/analysis/lang/nl"
	"github.com/blevesearch/bleve/v2/analysis/lang/no"
	"github.com/blevesearch/bleve/v2/analysis/lang/pt"
	"github.com/blevesearch/bleve/v2/analysis/lang/ru"
	"github.com/blevesearch/bleve/v2/analysis/lang/sv"
	"github.com/tebeka/snowball"
)

// Lexemes are stored, so an upgrade of either library must not change one. The SQL test functions/text_search_languages
// has words that differ between releases of Snowball, and TestStopWordsAreUnchanged covers the lists.

// otherConfigurations are the languages beside English.
var otherConfigurations = []*Configuration{
	{OID: 13263, Name: "arabic", stem: newStemmer("arabic")},
	{OID: 13267, Name: "basque", stem: newStemmer("basque")},
	{OID: 13269, Name: "catalan", stem: newStemmer("catalan")},
	{OID: 13271, Name: "danish", stem: newStemmer("danish"), stopWords: loadStopWords(da.DanishStopWords, "", "")},
	{OID: 13273, Name: "dutch", stem: newStemmer("dutch"), stopWords: loadStopWords(nl.DutchStopWords, "", "")},
	{OID: 13277, Name: "finnish", stem: newStemmer("finnish"), stopWords: loadStopWords(fi.FinnishStopWords, "", "")},
	{OID: 13279, Name: "french", stem: newStemmer("french"), stopWords: loadStopWords(fr.FrenchStopWords,
		"ceci cela celà cet cette ici ils les leurs quel quelle quelles quels sans soi",
		"ayante ayantes ayants étante étantes étants")},
	{OID: 13281, Name: "german", stem: newStemmer("german"), stopWords: loadStopWords(de.GermanStopWords, "", "")},
	{OID: 13283, Name: "greek", stem: newStemmer("greek")},
	{OID: 13285, Name: "hindi", stem: newStemmer("hindi"), asciiConfiguration: englishConfiguration},
	{OID: 13287, Name: "hungarian", stem: newStemmer("hungarian"), stopWords: loadStopWords(hu.HungarianStopWords, "", "")},
	{OID: 13289, Name: "indonesian", stem: newStemmer("indonesian")},
	{OID: 13291, Name: "irish", stem: newStemmer("irish")},
	{OID: 13293, Name: "italian", stem: newStemmer("italian"), stopWords: loadStopWords(it.ItalianStopWords, "", "")},
	{OID: 13295, Name: "lithuanian", stem: newStemmer("lithuanian")},
	{OID: 13299, Name: "norwegian", stem: newStemmer("norwegian"), stopWords: loadStopWords(no.NorwegianStopWords, "", "")},
	{OID: 13301, Name: "portuguese", stem: newStemmer("portuguese"), stopWords: loadStopWords(pt.PortugueseStopWords, "", "")},
	{OID: 13303, Name: "romanian", stem: newStemmer("romanian")},
	{OID: 13305, Name: "russian", stem: newStemmer("russian"), asciiConfiguration: englishConfiguration, stopWords: loadStopWords(ru.RussianStopWords,
		"говорил жизнь кажется сегодня сказал сказала сказать человек",
		"")},
	{OID: 13309, Name: "spanish", stem: newStemmer("spanish"), stopWords: loadStopWords(es.SpanishStopWords,
		"sido siendo vosotras vosotros",
		"sentid sentida sentidas sentido sentidos siente sintiendo vosostras vosostros")},
	{OID: 13311, Name: "swedish", stem: newStemmer("swedish"), stopWords: loadStopWords(sv.SwedishStopWords, "", "")},
	{OID: 13313, Name: "tamil", stem: newStemmer("tamil")},
}

// newStemmer returns Snowball's C stemmer for language. An instance serves one goroutine at a time.
func newStemmer(language string) func(word string) string {
	instances := &sync.Pool{New: func() any {
		instance, err := snowball.New(language)
		if err != nil {
			panic(err)
		}
		return instance
	}}
	return func(word string) string {
		instance := instances.Get().(*snowball.Stemmer)
		stem := instance.Stem(word)
		instances.Put(instance)
		return stem
	}
}

// loadStopWords returns the sorted words of a Snowball list. removedWords and addedWords turn it into the revision that PostgreSQL has.
func loadStopWords(list []byte, removedWords, addedWords string) []string {
	words := analysis.NewTokenMap()
	if err := words.LoadBytes(list); err != nil {
		panic(err)
	}
	words.LoadLine(addedWords)
	for word := range strings.FieldsSeq(removedWords) {
		delete(words, word)
	}
	return slices.Sorted(maps.Keys(words))
}
