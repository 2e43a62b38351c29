package client

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
)

// HTTPEndpoint is the endpoint of a query node for Neon's HTTP driver.
type HTTPEndpoint struct {
	// URL is the base URL of the node's HTTP port.
	URL    string
	Client *http.Client
	// ClosesConnections makes each request use a new connection.
	ClosesConnections bool
}

// Post sends document with the driver's headers and the credentials of config, and returns the response's body. A SQL
// error is a *pgconn.PgError.
func (e HTTPEndpoint) Post(ctx context.Context, config *pgconn.Config, document any) ([]byte, error) {
	body, err := json.Marshal(document)
	if err != nil {
		return nil, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, e.URL+"/sql", bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	address := url.URL{Scheme: "postgres", User: url.UserPassword(config.User, config.Password), Path: config.Database}
	_, address.Host = pgconn.NetworkAddress(config.Host, config.Port)
	request.Header.Set("Neon-Connection-String", address.String())
	request.Header.Set("Neon-Raw-Text-Output", "true")
	request.Header.Set("Neon-Array-Mode", "true")
	request.Close = e.ClosesConnections
	response, err := e.Client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if body, err = io.ReadAll(response.Body); err != nil || response.StatusCode == http.StatusOK {
		return body, err
	}
	var sqlError pgconn.PgError
	if json.Unmarshal(body, &struct{ Code, Message, Severity, Hint *string }{
		&sqlError.Code, &sqlError.Message, &sqlError.Severity, &sqlError.Hint,
	}) != nil || sqlError.Code == "" {
		return nil, fmt.Errorf("HTTP status %d: %s", response.StatusCode, bytes.TrimSpace(body))
	}
	sqlError.SeverityUnlocalized = sqlError.Severity
	return nil, &sqlError
}

// QueryBatch runs statements as one transaction.
func (e HTTPEndpoint) QueryBatch(ctx context.Context, config *pgconn.Config, statements []Statement) (results []Rows, err error) {
	body, err := e.Post(ctx, config, map[string]any{"queries": statements})
	if err != nil {
		return nil, err
	}
	var decoded struct{ Results []httpResult }
	err = json.Unmarshal(body, &decoded)
	for _, result := range decoded.Results {
		results = append(results, result.convertRows())
	}
	return results, err
}

// Query runs one statement.
func (e HTTPEndpoint) Query(ctx context.Context, config *pgconn.Config, statement Statement) (Rows, error) {
	var result httpResult
	body, err := e.Post(ctx, config, statement)
	if err == nil {
		err = json.Unmarshal(body, &result)
	}
	return result.convertRows(), err
}

type httpResult struct{ Rows [][]*string }

func (r httpResult) convertRows() Rows {
	rows := make(Rows, len(r.Rows))
	for index, row := range r.Rows {
		for _, value := range row {
			rows[index] = append(rows[index], *cmp.Or(value, new("NULL")))
		}
	}
	return rows
}

// UseHTTP makes Query send each statement to endpoint, in a request of its own with the credentials of config.
func (c *Connection) UseHTTP(endpoint HTTPEndpoint, config *pgconn.Config, timeout time.Duration) {
	c.queryOverHTTP = func(statement Statement) (Rows, error) {
		ctx, cancel := context.WithTimeout(context.Background(), timeout)
		defer cancel()
		return endpoint.Query(ctx, config, statement)
	}
}
