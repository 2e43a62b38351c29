package style

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var (
	relativeLinkPattern = regexp.MustCompile(`\]\(([\w./-]*)(?:#([\w-]+))?\)`)
	headingPattern      = regexp.MustCompile(`(?m)^#+ (.*)$`)
	punctuationPattern  = regexp.MustCompile(`[^\w -]`)

	expectedFailurePattern = regexp.MustCompile(`(?m)^([a-z]+/[\w-]+)`)
	caseNamePattern        = regexp.MustCompile("[|,] `([a-z]+/[\\w-]+)`")
)

func listPages(t *testing.T, directory string) []string {
	paths, err := filepath.Glob(filepath.Join(rootDirectory, directory, "*.md"))
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	return paths
}

func readPage(t *testing.T, path string) string {
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(text)
}

func hasAnchor(page, anchor string) bool {
	return slices.ContainsFunc(headingPattern.FindAllStringSubmatch(page, -1), func(heading []string) bool {
		return strings.ReplaceAll(punctuationPattern.ReplaceAllString(strings.ToLower(heading[1]), ""), " ", "-") == anchor
	})
}

func TestLinksResolve(t *testing.T) {
	for _, path := range slices.Concat(listPages(t, "."), listPages(t, "docs"), listPages(t, "docs/*"), listPages(t, "journal"), listPages(t, "journal/bugs")) {
		for _, link := range relativeLinkPattern.FindAllStringSubmatch(readPage(t, path), -1) {
			target, anchor := path, link[2]
			if link[1] != "" {
				target = filepath.Join(filepath.Dir(path), link[1])
			}
			if _, err := os.Stat(target); err != nil {
				t.Errorf("%s: %v", path, err)
			} else if anchor != "" && !hasAnchor(readPage(t, target), anchor) {
				t.Errorf("%s: %s has no heading %q", path, target, anchor)
			}
		}
	}
}

func TestIndexesAreComplete(t *testing.T) {
	for indexDirectory, pageDirectories := range map[string][]string{
		"journal":       {"."},
		"journal/bugs":  {"."},
		"docs":          {".", "guides", "internals", "operations", "reference"},
		"docs/runbooks": {"."},
	} {
		index := readPage(t, filepath.Join(rootDirectory, indexDirectory, "README.md"))
		for _, pageDirectory := range pageDirectories {
			for _, path := range listPages(t, filepath.Join(indexDirectory, pageDirectory)) {
				if name := filepath.Join(pageDirectory, filepath.Base(path)); name != "README.md" && !strings.Contains(index, "("+name+")") {
					t.Errorf("%s/README.md does not list %s", indexDirectory, name)
				}
			}
		}
	}
}

func TestKnownIssuesMatchExpectedFailures(t *testing.T) {
	expectedFailures := readPage(t, filepath.Join(rootDirectory, "test", "bugs", "expected-failures"))
	knownIssues := readPage(t, filepath.Join(rootDirectory, "docs", "reference", "known-issues.md"))
	require.ElementsMatch(t, findCaptures(expectedFailurePattern, expectedFailures), findCaptures(caseNamePattern, knownIssues),
		"list A is test/bugs/expected-failures, and list B is the column Test of docs/reference/known-issues.md")
}

// findCaptures returns the first capture group of each match of pattern in text.
func findCaptures(pattern *regexp.Regexp, text string) []string {
	var captures []string
	for _, match := range pattern.FindAllStringSubmatch(text, -1) {
		captures = append(captures, match[1])
	}
	return captures
}
