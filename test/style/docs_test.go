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
	for _, path := range slices.Concat(listPages(t, "."), listPages(t, "docs"), listPages(t, "journal")) {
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

func TestJournalIndexIsComplete(t *testing.T) {
	index := readPage(t, filepath.Join(rootDirectory, "journal", "README.md"))
	for _, path := range listPages(t, "journal") {
		if name := filepath.Base(path); name != "README.md" && !strings.Contains(index, "("+name+")") {
			t.Errorf("journal/README.md does not list %s", name)
		}
	}
}
