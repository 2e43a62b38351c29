package pgimport

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"github.com/baltra/baltradb/internal/admin/adminapi"
	"github.com/baltra/baltradb/internal/sql/types/collation"
	"github.com/baltra/baltradb/internal/tenant"
)

func TestManifestSpellingsGiveTheSameJobs(t *testing.T) {
	const clean = "a postgres://u:p@h/a\nb postgres://h1,h2/b\n"
	expected, err := ReadManifest(strings.NewReader(clean))
	require.NoError(t, err)
	require.Len(t, expected, 2)
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(clean)
	require.NoError(t, err)
	for _, content := range []string{
		"\ufeffName,URL\r\na,postgres://u:p@h/a\r\n\"b\",\"postgres://h1,h2/b\"\r\n",
		"# comment\r\r  a;postgres://u:p@h/a \rb\tpostgres://h1,h2/b",
		utf16,
		"Apps to move,\n,\nDatabase name | Source URL\na | postgres://u:p@h/a\n\"\",\"\"\nb|postgres://h1,h2/b||\n",
		"url,owner,name\npostgres://u:p@h/a,Ann,a\n\"postgres://h1,h2/b\",,b\n",
	} {
		actual, err := ReadManifest(strings.NewReader(content))
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}

func TestManifestErrorsNameTheLineAndHideThePassword(t *testing.T) {
	for content, expected := range map[string]string{
		"\n":                                 "lists no database",
		"postgres://u:secret@h/a":            "line 1: expected a database name",
		"postgres://u:secret@h/a a":          "line 1: the database name does not match",
		"\na postgres://u:secret%@h/a":       "line 2: the source of a is not a URI",
		"a pg:/h/a\nb postgres://h/b":        "line 1: the source of a is not a URI",
		"name,url\na,postgres://secret,h/a":  "line 2: the row has 3 fields",
		"a postgres://u:1#secret@h/a":        "percent-encode",
		"a postgres://u:/secret@h/a":         "percent-encode",
		"a postgres://u:1?secret@h/a":        "percent-encode",
		"a postgres://h/a\na postgres://h/b": "line 2: the name a is also on line 1",
	} {
		_, err := ReadManifest(strings.NewReader(content))
		require.ErrorContains(t, err, expected)
		require.NotContains(t, err.Error(), "secret")
	}
}

func TestSourcePasswordIsSeparated(t *testing.T) {
	for _, sourceURI := range []string{"postgres://u:a%40b@h/d?options=-c%20x", "postgres://u@h/d?password=a%40b&options=-c%20x"} {
		job, err := NewJob("a", sourceURI)
		require.NoError(t, err)
		uri, password := job.splitSource()
		require.Equal(t, []string{"postgres://u@h/d?options=-c%20x", "a@b", "postgres://h/d"}, []string{uri, password, job.getSourceAddress()})
	}
}

func TestStateFileDropsOnlyATruncatedRecord(t *testing.T) {
	path := filepath.Join(t.TempDir(), "state")
	require.NoError(t, os.WriteFile(path, []byte(`{"name":"a","state":"loading"}`+"\n"+`{"name":"a","sta`), 0o600))
	for _, expected := range []State{StateLoading, StateVerified} {
		state, err := OpenStateFile(path)
		require.NoError(t, err)
		require.Equal(t, expected, state.getRecord("a").State)
		_, err = OpenStateFile(path)
		require.ErrorContains(t, err, "another import has locked it")
		require.NoError(t, state.saveState(&Record{Name: "a"}, StateVerified))
		require.NoError(t, state.Close())
	}

	require.NoError(t, os.WriteFile(path, []byte("a postgres://h/a"), 0o600))
	_, err := OpenStateFile(path)
	require.ErrorContains(t, err, "line 1 is not a record")
}

func FuzzReadManifest(f *testing.F) {
	f.Add("Title\nname;url\na;postgres://u:p@h/a\n# comment")
	f.Fuzz(func(t *testing.T, content string) {
		jobs, err := ReadManifest(strings.NewReader(content))
		require.Equal(t, err != nil, len(jobs) == 0)
		for _, job := range jobs {
			require.True(t, tenant.IsValidName(job.Name), job.Name)
			require.NotEmpty(t, job.getSourceAddress())
		}
	})
}

// The orders are those of PostgreSQL 17 for a few of the probes.
func TestOrderIsChosenByBehavior(t *testing.T) {
	for sorted, expected := range map[string]collation.Order{
		"A|B|a|a c|ab": collation.CodePoints, "a|A|ab|a c|B": collation.LibcOrder, "a|A|a c|ab|B": collation.ICUOrder,
	} {
		order, inversion := chooseOrder(strings.Split(sorted, "|"))
		require.Equal(t, expected, order)
		require.Empty(t, inversion)
	}
}

func TestRateLimitCoversBatchesAboveTheBurst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var meter CopyMeter
		meter.LimitRate(copyBatchSize)
		start := time.Now()
		require.NoError(t, meter.waitForRate(t.Context(), 5*copyBatchSize/2))
		require.Equal(t, 1500*time.Millisecond, time.Since(start))
	})
}

// runVerifiedJob runs a job whose copy is verified and whose source is frozen. updateStatus answers the request that ends the suspension.
func runVerifiedJob(t *testing.T, isInterrupted bool, updateStatus int) (Record, error) {
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodDelete && isInterrupted {
			interrupt()
		} else if request.Method == http.MethodPatch {
			writer.WriteHeader(updateStatus)
		}
		fmt.Fprint(writer, `{"id": "1"}`)
	}))
	defer server.Close()
	job, err := NewJob("a", "postgres://127.0.0.1/a")
	require.NoError(t, err)
	stateFile, err := OpenStateFile(filepath.Join(t.TempDir(), "state"))
	require.NoError(t, err)
	defer stateFile.Close()
	require.NoError(t, stateFile.saveState(&Record{Name: "a", ID: "1", Source: job.getSourceAddress(), FrozenDatabase: "a"}, StateVerified))
	importer := Importer{Options: Options{AllowedKinds: []Kind{KindChangedSource}}, Client: adminapi.NewClient([]string{server.URL}, "", nil), StateFile: stateFile}
	record, _, err := importer.RunJob(ctx, job)
	return record, err
}

func TestInterruptCompletesAVerifiedCopy(t *testing.T) {
	record, err := runVerifiedJob(t, true, http.StatusOK)
	require.NoError(t, err)
	require.Equal(t, StateImported, record.State)
}

func TestFailureAfterVerificationReportsTheFrozenSource(t *testing.T) {
	_, err := runVerifiedJob(t, false, http.StatusForbidden)
	require.ErrorContains(t, err, "its source stays read-only")
}
