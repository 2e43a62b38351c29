package sqlhttp

import (
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/sql/sqltest"
)

// optionEscapes leaves unescaped what libpq takes literally.
var optionEscapes = strings.NewReplacer("%3B", ";", "%23", "#")

func TestOptionsAreEqualOnAllTransports(t *testing.T) {
	owner := startEndpoint(t)
	for _, example := range []struct{ options, expectedValue, expectedCode string }{
		{options: "-c app.name=Yamada\u3000Taro", expectedValue: "Yamada\u3000Taro"},
		{options: `-capp.name=a\,b\ c\`, expectedValue: "a,b c"},
		{options: "endpoint=x\t--app.name=read;write#1", expectedValue: "read;write#1"},
		{options: "-c app.name=a -c application_name=\xff", expectedValue: "a"},
		{options: "-c app.name=\xff", expectedCode: "22021"},
		{options: "-c app.name=Yamada Taro", expectedCode: "42601"},
		{options: "app.name=a", expectedCode: "42601"},
		{options: "-c app.name", expectedCode: "42601"},
		{options: "-c", expectedCode: "42601"},
		{options: "-e", expectedCode: "0A000"},
	} {
		const query = "SELECT current_setting('app.name')"
		client, body := owner, fmt.Sprintf(`{"query": %q}`, query)
		client.databaseURL += "&options=" + optionEscapes.Replace(url.QueryEscape(example.options))
		config, err := pgconn.ParseConfig(owner.databaseURL)
		require.NoError(t, err)
		config.RuntimeParams["options"] = example.options
		connection, err := pgconn.ConnectConfig(t.Context(), config)
		require.Equal(t, example.expectedCode, sqltest.GetCode(err), example.options)
		if err != nil {
			require.Contains(t, client.post(http.StatusBadRequest, body), example.expectedCode)
			continue
		}
		require.Equal(t, example.expectedValue, string(connection.ExecParams(t.Context(), query, nil, nil, nil, nil).Read().Rows[0][0]))
		require.NoError(t, connection.Close(t.Context()))
		require.Contains(t, client.post(http.StatusOK, body), `"rows":[["`+example.expectedValue+`"]]`)
	}
	owner.databaseURL += "&options=-c%20app.name%3Da%00b"
	require.Contains(t, owner.post(http.StatusBadRequest, `{"query": "SELECT 1"}`), "22021")
}
