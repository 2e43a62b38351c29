package pgimport

import (
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"net/url"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/baltra/baltradb/internal/tenant"
)

const maxManifestSize = 1 << 30

// A Job copies one PostgreSQL database into a new database.
type Job struct {
	Name   string
	source *url.URL
}

// unencodedPasswordPattern matches a URI in which #, / or ? may have ended the password, whose rest would be printed as another part.
var unencodedPasswordPattern = regexp.MustCompile(`#|^[^/]*//[^/?]*(/[^?]*|\?[^=]*)@`)

// NewJob validates the target's name and the source's connection URI. No error contains sourceURI, which can hold a password.
func NewJob(name, sourceURI string) (Job, error) {
	if !tenant.IsValidName(name) {
		return Job{}, errors.New("the database name does not match [a-z0-9_][a-z0-9_-]{0,62}")
	}
	if strings.HasPrefix(name, dryRunPrefix) {
		return Job{}, fmt.Errorf("names that start with %s are reserved for dry runs", dryRunPrefix)
	}
	source, err := url.Parse(sourceURI)
	if err != nil || unencodedPasswordPattern.MatchString(sourceURI) || !strings.HasPrefix(sourceURI, "postgres://") && !strings.HasPrefix(sourceURI, "postgresql://") {
		return Job{}, fmt.Errorf("the source of %s is not a URI of the form postgres://USER:PASSWORD@HOST:PORT/DATABASE; percent-encode special characters", name)
	}
	return Job{Name: name, source: source}, nil
}

// splitSource returns the source's URI without its password, and the password.
func (j Job) splitSource() (uri, password string) {
	source, query := *j.source, j.source.Query()
	password, _ = source.User.Password()
	password = cmp.Or(query.Get("password"), password)
	if source.User != nil {
		source.User = url.User(source.User.Username())
	}
	query.Del("password")
	// libpq does not decode a plus sign as a space.
	source.RawQuery = strings.ReplaceAll(query.Encode(), "+", "%20")
	return source.String(), password
}

// getSourceAddress identifies the source independently of credentials and TLS options.
func (j Job) getSourceAddress() string {
	address, query := url.URL{Scheme: "postgres", Host: j.source.Host, Path: j.source.Path}, url.Values{}
	for _, key := range []string{"host", "port", "dbname", "service"} {
		if value := j.source.Query().Get(key); value != "" {
			query.Set(key, value)
		}
	}
	if address.Path == "" {
		address.User = url.User(j.source.User.Username()) // The user name is the default database name.
	}
	address.RawQuery = query.Encode()
	return address.String()
}

// CheckDistinctSources fails if two jobs have the same source, because the failure of one would end the freeze of the other.
func CheckDistinctSources(jobs []Job) error {
	names := map[string]string{}
	for _, job := range jobs {
		if name, exists := names[job.getSourceAddress()]; exists {
			return fmt.Errorf("%s and %s have the same source", name, job.Name)
		}
		names[job.getSourceAddress()] = job.Name
	}
	return nil
}

var (
	lineEndPattern       = regexp.MustCompile(`\r\n?|\n`)
	manifestEntryPattern = regexp.MustCompile(`^"?([^\s,;|"]+)"?[\s,;|]+"?([^\s"]+)"?$`)
	nameColumnPattern    = regexp.MustCompile(`(?i)^\s*((new|target|database|db|app)[ _]?)*(name|database|target)\s*$`)
	sourceColumnPattern  = regexp.MustCompile(`(?i)^[^:]*(\b|_)(ur[il]|source|from|connection|dsn)(\b|_)[^:]*$`)
)

// A manifestLayout locates the fields of a row. The zero value is that of a manifest without a header, whose rows have only two.
type manifestLayout struct {
	separator                           rune
	columnCount, nameIndex, sourceIndex int
}

func splitRow(line string, separator rune) []string {
	if separator == ' ' {
		return strings.Fields(line)
	}
	reader := csv.NewReader(strings.NewReader(line))
	reader.Comma, reader.TrimLeadingSpace, reader.LazyQuotes = separator, separator != '\t', true
	fields, _ := reader.Read() // The caller rejects a row without fields.
	return fields
}

// findHeader returns the layout of the header row, and the index of the line after it. Only a title can precede it.
func findHeader(lines []string) (_ manifestLayout, firstRowIndex int) {
	for index := 0; index < len(lines) && !strings.Contains(lines[index], "://"); index++ {
		for _, separator := range ",;|\t " {
			columns := splitRow(lines[index], separator)
			layout := manifestLayout{separator, len(columns), slices.IndexFunc(columns, nameColumnPattern.MatchString), slices.IndexFunc(columns, sourceColumnPattern.MatchString)}
			if layout.nameIndex >= 0 && layout.sourceIndex >= 0 && !strings.HasPrefix(lines[index], "#") {
				return layout, index + 1
			}
		}
	}
	return manifestLayout{}, 0
}

func (l manifestLayout) parseRow(line string) (Job, error) {
	if l.separator == 0 {
		// A spreadsheet writes the separators of empty cells.
		fields := manifestEntryPattern.FindStringSubmatch(strings.Trim(strings.Join(strings.Fields(line), " "), " ,;|"))
		if fields == nil {
			return Job{}, errors.New("expected a database name and a source URI; other columns need a header row such as name,url")
		}
		return NewJob(fields[1], fields[2])
	}
	fields := splitRow(line, l.separator)
	if len(fields) <= max(l.nameIndex, l.sourceIndex) || len(fields) > l.columnCount && strings.Join(fields[l.columnCount:], "") != "" {
		return Job{}, fmt.Errorf("the row has %d fields, and the header %d; quote a field that contains %q", len(fields), l.columnCount, l.separator)
	}
	return NewJob(strings.TrimSpace(fields[l.nameIndex]), strings.TrimSpace(fields[l.sourceIndex]))
}

// ReadManifest parses rows of a name and a source URI, separated by white space, a comma, a semicolon or a vertical bar. It skips
// empty rows and comments.
func ReadManifest(reader io.Reader) ([]Job, error) {
	decoder := unicode.BOMOverride(unicode.UTF8.NewDecoder())
	content, err := io.ReadAll(io.LimitReader(transform.NewReader(reader, decoder), maxManifestSize+1))
	if err != nil {
		return nil, err
	} else if len(content) > maxManifestSize {
		return nil, fmt.Errorf("the manifest exceeds %d bytes", maxManifestSize)
	}
	var jobs []Job
	lineNumbers := map[string]int{}
	lines := lineEndPattern.Split(string(content), -1)
	layout, firstRowIndex := findHeader(lines)
	for lineIndex := firstRowIndex; lineIndex < len(lines); lineIndex++ {
		text := strings.TrimFunc(lines[lineIndex], func(character rune) bool {
			return strings.TrimSpace(string(character)) == "" || strings.ContainsRune(`,;|"`, character)
		})
		if text == "" || text[0] == '#' {
			continue
		}
		job, err := layout.parseRow(lines[lineIndex])
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", lineIndex+1, err)
		} else if lineNumber := lineNumbers[job.Name]; lineNumber != 0 {
			return nil, fmt.Errorf("line %d: the name %s is also on line %d", lineIndex+1, job.Name, lineNumber)
		}
		jobs, lineNumbers[job.Name] = append(jobs, job), lineIndex+1
	}
	if len(jobs) == 0 {
		return nil, errors.New("the manifest lists no database")
	}
	return jobs, nil
}
