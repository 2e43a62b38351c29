package differential

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"

	"github.com/baltra/baltradb/internal/sql/builtins"
	"github.com/baltra/baltradb/internal/sql/types"
)

// samples holds the inputs of each type, separated by |, with a bias toward boundaries.
var samples = map[string]string{
	"bool": "t|f", "int2": "0|1|-1|2|7|-32768|32767", "int4": "0|1|1|-1|2|2|3|5|12|-4|28|100|2024|-2147483648|2147483647",
	"int8":   "0|1|-1|3|20|10240|-99999999|123456789012|9223372036854775807|-9223372036854775808",
	"float4": "0|1|-1.5|0.1|2.5|1e10|1e-10|123456.7|3e38|NaN|Infinity",
	"float8": "0|1|-1|0.5|2.5|-3.5|0.1|30|45|59.9999|1e-5|1234.5678|1e15|1e23|1700000000.123|1e308|1e-308|NaN|Infinity|-Infinity",
	"numeric": "0|0.00|1|-1|2|10|0.5|-2.5|1.05|0.001|99.995|1234.5678|-0.000012345|9999|10000|123456789012345678|" +
		"9223372036854775808|12345678901234567890.123456789|1e-30|NaN|Infinity|-Infinity",
	"text":   "|a|abc|b|a,b,,c|,| pad |Hello wORLD-x1|éÄß€😀|%b%|a_c|it's|\\|\"q\"|12|1.5|t|2024-02-29|{1,2}|null",
	"bpchar": "|a|ab  |abc", "varchar": "|a|ab  |12", "name": "a|abc|Mixed", "char": "|a|Z", "oid": "0|1|4294967295",
	"bytea": "|abc|\\x00ff|\\x5c27|\\xc3a9|a", "uuid": "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11|00000000-0000-0000-0000-000000000000",
	"date": "2024-02-29|2023-01-31|2021-01-03|1999-12-31|1970-01-01|0001-01-01|0044-03-15 BC|12345-06-07|infinity|-infinity",
	"time": "00:00|12:00|13:14:15.678|23:59:59.999999|24:00", "timetz": "00:00+00|13:14:15.5-05:30|23:00+09",
	"timestamp": "2024-02-29 13:14:15.678901|2024-03-10 02:30|2024-11-03 01:30|2023-01-31|2000-01-01|1969-12-31 23:59:59.5|" +
		"0101-12-31 12:00 BC|infinity|-infinity",
	"timestamptz": "2024-02-29 13:14:15.678901+00|2024-03-10 06:59+00|2024-11-03 05:30+00|2024-11-03 06:30+00|" +
		"2023-01-31 00:00+00|1883-01-01 12:00+00|2100-07-04 00:00+00|infinity|-infinity",
	"interval": "0|1 day|24 hours|1 mon|-1 mon 3 days|1 year 2 mons 3 days 04:05:06.789|-00:00:01.5|15 minutes|45 days -100 hours|" +
		"-3 years -7 mons|infinity|-infinity",
	"json":     jsonSamples + `| {"b" : 1, "a":null ,"b":[ 2 ]} |"\u00e9\n"|1E2`,
	"jsonb":    jsonSamples,
	"jsonpath": jsonPathSamples,
	"inet":     "10.1.2.3|10.1.2.3/8|10.0.0.0/8|255.255.255.255|0.0.0.0/0|::1|2001:db8::5/32|::ffff:1.2.3.4",
	"tsvector": `|a|a:1 b:2A c:3,5B|cat:1,4 dog:2C run:3|'it''s':7 ab:9`, "regconfig": "simple|english",
	"tsquery": `|a|a & b|!a|a <-> b|a:* & !c:B|cat <2> run|(a & b) <-> !c|dog:CD`, "_float4": "{0.1,0.3,0.5,0.9}|{-1,0,1,1}|{1}|{2,1,1,1}",
	"int4range": "empty|[1,5)|(1,5]|[5,9)|[3,3]|(,4)|[2,)|(,)|[0,2147483647)", "int8range": "empty|[1,5)|(,5]|[5,9223372036854775807)",
	"numrange": "empty|[1,2)|[1.0,2.0]|(2,3)|[2,2]|(,1.5]|(1,)|[0,NaN]", "daterange": "empty|[2024-01-01,2024-02-29]|[2024-03-01,infinity]|(-infinity,2024-02-29)",
	"tsrange": "empty|[2023-01-31,2024-02-29 13:14:15.678901)|[2000-01-01,]", "tstzrange": "[2023-01-31,2024-11-03 05:30+00]|(2024-11-03 05:30+00,infinity)",
	"bit": "|0|1|0110|1010|x80000001|xffffffffffffffff", "varbit": "|1|10|0110|101010101",
	"cidr":     "10.0.0.0/8|10.1.2.3/32|2001:db8::/32",
	"_int4":    "{}|{1}|{2,2}|{1,2,3}|{3,NULL,1}|{{1,2},{3,4}}|[0:1]={5,1}",
	"_text":    `{}|{a}|{a,b}|{a,0}|{b,-1}|{1}|{a,1,b}|{"x y",NULL,"","null"}|{{a,b},{c,d}}`,
	"_numeric": "{}|{1.0,2}|{1.00,NULL}", "_float8": "{0,0.5,1}|{0.25,NULL}",
}

const (
	jsonSamples = `null|true|1|1.50|"a"|[]|{}|[1,"a",null]|[[1,2],[3],"b"]|{"a":1}|{"a":[1,{"b":null}],"b":"x","cc":{"a":2.0}}|` +
		`[{"a":1},{"a":5,"b":"abc"}]|["a","b"]`
	jsonPathSamples = `$|$.a|strict $.a|$[*]|$.*|$[0,last]|strict $[1 to 5]|$.**.a|$.**{2}|$[*] ? (@ > 1)|$.a == 1|$.a + 1|-$[0]|` +
		`$[*] ? (@.a > 1 && !(@.b starts with "x")).b|$.size()|$[*].type()|$.a.double()|$ ? (exists(@.cc))|$[*] like_regex "^A" flag "i"|` +
		`($[*] > "a") is unknown|$.a ? (@ == $a)|$[*].string()|$.abs().ceiling()|$[0] / 0|(1 + 2) * $.a % 2`
	unitSamples = "microseconds|milliseconds|second|minute|hour|day|week|month|quarter|year|decade|century|millennium|epoch|dow|" +
		"isodow|doy|isoyear|julian|timezone|timezone_hour|timezone_minute|YEARS|x"
	zoneSamples    = "UTC|America/New_York|asia/kolkata|Australia/Lord_Howe|PST|UTC+3|+05:30|nowhere"
	patternSamples = `a|b+|^a|c$|(a)(x)?|[[:upper:]]\w*|\s*|,|.|(.*?),|[^a-c]+|\d{1,2}|\mw|(|a{2,1}|x*`
	bracketSamples = "[]|[)|(]|()|x"
	flagSamples    = "|i|g|gi|n|x|z"
	momentFormats  = `YYYY-MM-DD HH24:MI:SS.US|FMDay, FMMonth FMDDth YYYY|DAY Dy dy MONTH mon|HH12:MI am A.M. SSSS MS FF2|` +
		`IYYY-IW-ID IDDD DDD D W WW Q CC J|Y,YYY YY Y BC RM rm|"Week" WW \"x\"|TZ tz OF TZH:TZM|HH24:MI:SS|DD "d" FMHH24 FMMI|`
	numberFormats = `999|0999|FM999|9,999.99|FM9,999.00|FM999.99|990.0|S999D9|999.9S|999MI|MI999|SG9999|9999PR|FM$999,999,990.00|` +
		`L999G999|.99|99V99|9999th|RN|FMrn|9.99EEEE|"n" 00|FM0.9|FM9999999999999999999.999999999999999|PL99|9 9 9|`
)

// specialSamples replaces the samples of one text parameter, keyed by function name and parameter index.
var specialSamples = map[string]string{
	"extract 0": unitSamples, "date_part 0": unitSamples, "date_trunc 0": unitSamples, "date_trunc 2": zoneSamples,
	"timezone 0": zoneSamples, "date_add 2": zoneSamples, "date_subtract 2": zoneSamples, "make_timestamptz 6": zoneSamples,
	"encode 1": "hex|base64|escape|x", "decode 1": "hex|base64|escape", "convert_to 1": "UTF8", "convert_from 1": "UTF8",
	"~ 1": patternSamples, "~* 1": patternSamples, "!~ 1": patternSamples, "!~* 1": patternSamples, "substring 1": patternSamples,
	"regexp 1": patternSamples, "regexp 2": flagSamples, "regexp 3": flagSamples, "regexp 4": flagSamples, "regexp 5": flagSamples,
	"regexp_replace 2": `|X|[\1]|\&\&|\\`, "format 0": "%s|%I=%L|%2$s %1$s|%5s;%-5s;|%*s|100%%|%|%d",
	"int4range 2": bracketSamples, "numrange 2": bracketSamples, "daterange 2": bracketSamples,
	"jsonb_set_lax 4": "use_json_null|delete_key|return_target|raise_exception|x",
	"to_char 1":       numberFormats, "to_number 1": numberFormats, "to_number 0": "12|-12.5|1,234.56| 12-|<485>|$1,000.00|x",
	"to_date 0": dateInputs, "to_date 1": dateFormats, "to_timestamp 0": dateInputs, "to_timestamp 1": dateFormats,
}

const (
	dateInputs  = "2024-02-29|2023-02-29|20240105|5 Jan 2024|05/01/24|2024-01-05 13:14:15.5|2024-10-3|January 5, 2024 1:02 PM|2024 060|"
	dateFormats = "YYYY-MM-DD|YYYYMMDD|DD Mon YYYY|DD/MM/YY|YYYY-MM-DD HH24:MI:SS.MS|IYYY-IW-ID|Month DD, YYYY HH:MI AM|YYYY DDD|YYYY"
)

// uncomparedFunctions depend on the server, or their cost or precision depends on the platform.
var uncomparedFunctions = strings.Fields(`version current_database current_user session_user getpgusername pg_backend_pid
	now transaction_timestamp statement_timestamp current_setting pg_column_size pg_encoding_to_char generate_series array_fill
	inet_client_addr inet_client_port repeat lpad rpad factorial sind cosd tand cotd asind acosd atand atan2d any_value`)

// knownDifferences matches calls that are known to differ from PostgreSQL, and are left out.
var knownDifferences = regexp.MustCompile(strings.Join([]string{
	// PostgreSQL does not check the unit or zone of an infinite value, and checks a zone last.
	`"(date_trunc|timezone)"\(.*infinity|"(extract|date_part)"\('timezone.*infinity|"make_timestamptz".*nowhere`,
	`"to_char"\('-?\d{10}.*'99V99'|"make_interval".*1e308`, // An overflow is refused, or has another SQLSTATE.
	`"trim_array".*NULL`,                                    // The binary format keeps a stale NULL flag.
	`"jsonb?_to_tsvector"\(.*'\[[\[{][^']*'::jsonb\)`,       // PostgreSQL reports nested flags as an internal error.
	`"setweight".*'Z?'::"char"`,                             // Likewise an invalid weight.
	`percentile_\w+\('[^0{].*VALUES \([^(]*, NULL[^(]*\) v`, // An invalid fraction of no rows.
	`"abbrev"\('[^']*:[^']*'::cidr`,                         // It is refused.
}, "|"))

var polymorphicChoices = []*types.Type{types.Int4, types.Text, types.Numeric}

// callGenerator builds calls of built-in functions, operators and casts on sample values.
type callGenerator struct{ *rand.Rand }

func pick[T any](random *rand.Rand, choices []T) T { return choices[random.IntN(len(choices))] }

// GenerateCalls returns count calls of each deterministic built-in, and casts between all pairs of types.
func GenerateCalls(seed uint64, count int) (statements []Statement) {
	g := callGenerator{rand.New(rand.NewPCG(seed, 0))}
	for _, function := range append(builtins.ListOperators(), builtins.ListFunctions()...) {
		if function.Volatility == builtins.Volatile || slices.Contains(uncomparedFunctions, function.Name) {
			continue
		}
		for range count {
			if text := g.generateCall(function); text != "" {
				statements = append(statements, Statement{Text: text, IsOrdered: true, IsBinary: g.IntN(8) == 0})
			}
		}
	}
	sampled := slices.DeleteFunc(slices.Clone(types.ListBuiltins()), func(t *types.Type) bool { return samples[t.Name] == "" })
	for _, source := range sampled {
		for _, target := range sampled {
			for range max(1, count/8) {
				statements = append(statements, Statement{Text: fmt.Sprintf("SELECT %s::%s", g.drawValue(source, ""), target.FormatName())})
			}
		}
	}
	return slices.DeleteFunc(statements, func(statement Statement) bool { return knownDifferences.MatchString(statement.Text) })
}

func (g callGenerator) drawValue(t *types.Type, choices string) string {
	if choices == "" {
		choices = samples[t.Name]
	}
	if g.IntN(25) == 0 {
		return "NULL::" + t.FormatName()
	}
	return types.QuoteLiteral(pick(g.Rand, strings.Split(choices, "|"))) + "::" + t.FormatName()
}

// drawArguments returns nil if a parameter's type has no samples.
func (g callGenerator) drawArguments(function *builtins.Function, element *types.Type) []string {
	arguments := []string{}
	parameters := function.Parameters[:len(function.Parameters)-g.IntN(len(function.Defaults)+1)]
	if function.Variadic {
		last := parameters[len(parameters)-1]
		if last.Element != nil {
			last = last.Element
		}
		parameters = slices.Concat(parameters[:len(parameters)-1], slices.Repeat([]*types.Type{last}, 1+g.IntN(2)))
	}
	for i, parameter := range parameters {
		switch {
		case parameter.Is(types.Any) && function.Kind == builtins.KindAggregate,
			parameter.IsPolymorphic() && !strings.HasSuffix(parameter.Name, "array"),
			parameter.Is(types.AnyNonArray):
			parameter = element
		case parameter.Is(types.Any):
			parameter = types.LookupName(
				pick(g.Rand, strings.Fields("text int4 bool float8 numeric timestamptz date interval jsonb _int4 bytea")),
			)
		case parameter.IsPolymorphic():
			parameter = element.GetArrayType()
		}
		if samples[parameter.Name] == "" || function.Parameters[min(i, len(function.Parameters)-1)].Is(types.AnyEnum) {
			return nil
		}
		arguments = append(arguments, g.drawValue(parameter, getSpecialSamples(function, i, parameter)))
	}
	return arguments
}

func getSpecialSamples(function *builtins.Function, index int, parameter *types.Type) string {
	if parameter.Category != types.CategoryString {
		return ""
	}
	if function.Name == "to_char" && function.Parameters[0].Category != types.CategoryNumeric {
		return momentFormats
	}
	family, _, _ := strings.Cut(function.Name, "_")
	if choices := specialSamples[fmt.Sprint(function.Name, " ", index)]; choices != "" || family != "regexp" {
		return choices
	}
	return specialSamples[fmt.Sprint(family, " ", index)]
}

func (g callGenerator) generateCall(function *builtins.Function) string {
	element := pick(g.Rand, polymorphicChoices)
	arguments := g.drawArguments(function, element)
	switch name := function.Name; {
	case arguments == nil || strings.Contains(name, "_record"):
		return ""
	case function.Kind == builtins.KindAggregate:
		return g.generateAggregate(function, element)
	case function.OID != 0:
		return fmt.Sprintf(`SELECT * FROM pg_catalog."%s"(%s)`, name, strings.Join(arguments, ", "))
	case len(arguments) == 1:
		return fmt.Sprintf("SELECT %s (%s)", name, arguments[0])
	}
	return fmt.Sprintf("SELECT %s %s %s", arguments[0], function.Name, arguments[1])
}

func (g callGenerator) generateAggregate(function *builtins.Function, element *types.Type) string {
	if len(function.Parameters) == 0 {
		return ""
	}
	var rows []string
	for range 1 + g.IntN(4) {
		rows = append(rows, "("+strings.Join(g.drawArguments(function, element), ", ")+")")
	}
	columns := []string{"column1", "column2"}[:len(function.Parameters)]
	call := fmt.Sprintf("%s(%s)", function.Name, strings.Join(columns, ", "))
	if function.IsOrderedSet {
		direct := strings.Join(g.drawArguments(function, element)[:function.DirectCount], "")
		call = fmt.Sprintf("%s(%s) WITHIN GROUP (ORDER BY %s)", function.Name, direct, columns[len(columns)-1])
	}
	return fmt.Sprintf("SELECT %s FROM (VALUES %s) v", call, strings.Join(rows, ", "))
}
