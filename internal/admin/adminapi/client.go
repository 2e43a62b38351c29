package adminapi

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"maps"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/baltra/baltradb/internal/network"
)

const (
	listPageSize        = "1000"
	idleConnectionLimit = 256
)

// Problem is an RFC 9457 error response.
type Problem struct {
	Status int    `json:"status"`
	Title  string `json:"title"`
	Detail string `json:"detail"`
	Errors []struct {
		Location string `json:"location"`
		Message  string `json:"message"`
	} `json:"errors"`
}

func (p *Problem) Error() string {
	parts := []string{p.Detail}
	for _, cause := range p.Errors {
		parts = append(parts, strings.TrimSpace(cause.Location+" "+cause.Message))
	}
	return fmt.Sprintf("%s (HTTP %d)", strings.Join(parts, ": "), p.Status)
}

// HasStatus reports whether err is a Problem with the given HTTP status.
func HasStatus(err error, status int) bool {
	problem, ok := errors.AsType[*Problem](err)
	return ok && problem.Status == status
}

// Client calls the admin API. It is safe for concurrent use.
type Client struct {
	baseURLs     []string
	token        string
	httpClient   *http.Client
	requestCount atomic.Uint64
}

// NewClient returns a client that spreads its requests over baseURLs, which is not empty, and skips those that refuse
// the connection. A nil tlsConfig trusts the system's certificate authorities.
func NewClient(baseURLs []string, token string, tlsConfig *tls.Config) *Client {
	return NewClientOnNetwork(network.System, baseURLs, token, tlsConfig)
}

// NewClientOnNetwork is NewClient with connections that are opened by sockets.
func NewClientOnNetwork(sockets network.Network, baseURLs []string, token string, tlsConfig *tls.Config) *Client {
	transport := &http.Transport{
		DialContext:         sockets.MakeDialFunc(&net.Dialer{Timeout: 5 * time.Second}),
		TLSClientConfig:     tlsConfig,
		MaxIdleConnsPerHost: idleConnectionLimit,
		IdleConnTimeout:     time.Minute,
	}
	// The API has no redirect, and following one would repeat the method on another resource.
	refuseRedirect := func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	return &Client{baseURLs: baseURLs, token: token, httpClient: &http.Client{Transport: transport, CheckRedirect: refuseRedirect}}
}

// CreateDatabase creates a database.
func (c *Client) CreateDatabase(ctx context.Context, name string, settings DatabaseSettings) (CreatedDatabase, error) {
	return c.CloneDatabase(ctx, name, settings, nil)
}

// GetDatabase returns a database's budget and usage.
func (c *Client) GetDatabase(ctx context.Context, name string) (Database, error) {
	return call[Database](ctx, c, http.MethodGet, makeDatabasePath(name), nil)
}

// UpdateDatabase changes a database's password or budget.
func (c *Client) UpdateDatabase(ctx context.Context, name string, settings DatabaseSettings) (Database, error) {
	return call[Database](ctx, c, http.MethodPatch, makeDatabasePath(name), settings)
}

// DeleteDatabase deletes a database.
func (c *Client) DeleteDatabase(ctx context.Context, name string) error {
	_, err := call[struct{}](ctx, c, http.MethodDelete, makeDatabasePath(name), nil)
	return err
}

// ListDatabases iterates over all databases. The iteration ends after an error.
func (c *Client) ListDatabases(ctx context.Context) iter.Seq2[Database, error] {
	return listAll(ctx, c, "/v1/databases", func(page DatabasePage) ([]Database, string) { return page.Databases, page.Next })
}

// ListDatabaseRanges returns the ranges that hold a database, its home range first.
func (c *Client) ListDatabaseRanges(ctx context.Context, name string) ([]Range, error) {
	page, err := call[RangePage](ctx, c, http.MethodGet, makeDatabasePath(name)+"/ranges", nil)
	return page.Ranges, err
}

// IsolateDatabase gives a database ranges of its own, and returns them.
func (c *Client) IsolateDatabase(ctx context.Context, name string) ([]Range, error) {
	page, err := call[RangePage](ctx, c, http.MethodPost, makeDatabasePath(name)+"/isolate", nil)
	return page.Ranges, err
}

// TransferLeadership makes a node the leader of a database's home range. The node must hold a replica.
func (c *Client) TransferLeadership(ctx context.Context, name string, nodeID uint64) error {
	_, err := call[struct{}](ctx, c, http.MethodPost, makeDatabasePath(name)+"/transfer-leadership", TransferRequest{nodeID})
	return err
}

// LocateDatabases returns the location of each of up to MaxLocateNameCount names.
func (c *Client) LocateDatabases(ctx context.Context, names []string) ([]Location, error) {
	list, err := call[LocationList](ctx, c, http.MethodPost, "/v1/locate", LocateRequest{names})
	return list.Locations, err
}

// ListStatements returns a database's most expensive statements, summed over the client's query nodes.
func (c *Client) ListStatements(ctx context.Context, name string) ([]Statement, error) {
	totals := map[string]Statement{}
	for _, baseURL := range c.baseURLs {
		nodeClient := &Client{baseURLs: []string{baseURL}, token: c.token, httpClient: c.httpClient}
		list, err := call[StatementList](ctx, nodeClient, http.MethodGet, makeDatabasePath(name)+"/statements", nil)
		if err != nil {
			return nil, err
		}
		for _, statement := range list.Statements {
			statement.ExecutionCount += totals[statement.Text].ExecutionCount
			statement.RequestUnits += totals[statement.Text].RequestUnits
			totals[statement.Text] = statement
		}
	}
	statements := slices.AppendSeq([]Statement{}, maps.Values(totals))
	slices.SortFunc(statements, func(left, right Statement) int { return cmp.Compare(right.RequestUnits, left.RequestUnits) })
	return statements, nil
}

// ListHotDatabases returns up to limit of the busiest databases, the busiest first.
func (c *Client) ListHotDatabases(ctx context.Context, limit int) ([]HotDatabase, error) {
	list, err := call[HotDatabaseList](ctx, c, http.MethodGet, fmt.Sprintf("/v1/hot-databases?limit=%d", limit), nil)
	return list.Databases, err
}

// GetStatus returns the cluster's summary.
func (c *Client) GetStatus(ctx context.Context) (Status, error) {
	return call[Status](ctx, c, http.MethodGet, "/v1/status", nil)
}

// ListRanges iterates over all ranges in key order. The iteration ends after an error.
func (c *Client) ListRanges(ctx context.Context) iter.Seq2[Range, error] {
	return listAll(ctx, c, "/v1/ranges", func(page RangePage) ([]Range, string) { return page.Ranges, page.Next })
}

// ListNodes returns all nodes.
func (c *Client) ListNodes(ctx context.Context) ([]Node, error) {
	list, err := call[NodeList](ctx, c, http.MethodGet, "/v1/nodes", nil)
	return list.Nodes, err
}

// DrainNode starts moving all replicas off a storage node.
func (c *Client) DrainNode(ctx context.Context, nodeID uint64) error {
	_, err := call[struct{}](ctx, c, http.MethodPost, fmt.Sprintf("/v1/nodes/%d/drain", nodeID), nil)
	return err
}

// CheckConsistency compares the replicas of every range.
func (c *Client) CheckConsistency(ctx context.Context) (ConsistencyReport, error) {
	return call[ConsistencyReport](ctx, c, http.MethodPost, "/v1/check-consistency", nil)
}

// CheckIndexes compares a database's indexes with their tables.
func (c *Client) CheckIndexes(ctx context.Context, name string) (IndexReport, error) {
	return call[IndexReport](ctx, c, http.MethodPost, makeDatabasePath(name)+"/check-indexes", nil)
}

// Collect returns the items of a list, up to its first error.
func Collect[Item any](items iter.Seq2[Item, error]) ([]Item, error) {
	collected := []Item{}
	for item, err := range items {
		if err != nil {
			return collected, err
		}
		collected = append(collected, item)
	}
	return collected, nil
}

func makeDatabasePath(name string) string { return "/v1/databases/" + url.PathEscape(name) }

// IsCleanPath reports whether a URL's path has no segment that a server or a proxy may remove: ".", "..", or an empty one
// before the last.
func IsCleanPath(path string) bool {
	return !strings.Contains(path, "//") && !strings.Contains(path+"/", "/./") && !strings.Contains(path+"/", "/../")
}

func listAll[Page, Item any](ctx context.Context, c *Client, path string, split func(Page) ([]Item, string)) iter.Seq2[Item, error] {
	return func(yield func(Item, error) bool) {
		for query := (url.Values{"limit": {listPageSize}}); ; {
			page, err := call[Page](ctx, c, http.MethodGet, path+"?"+query.Encode(), nil)
			if err != nil {
				yield(*new(Item), err)
				return
			}
			items, next := split(page)
			for _, item := range items {
				if !yield(item, nil) {
					return
				}
			}
			if next == "" {
				return
			}
			query.Set("after", next)
		}
	}
}

func call[Result any](ctx context.Context, c *Client, method, path string, body any) (result Result, err error) {
	// A proxy may also remove a final slash.
	if !IsCleanPath(path) || strings.HasSuffix(path, "/") {
		return result, &Problem{Status: http.StatusNotFound, Detail: fmt.Sprintf(`not found: no name or ID is empty, "." or "..", as in %.200s`, path)}
	}
	var encodedBody []byte
	if body != nil {
		if encodedBody, err = json.Marshal(body); err != nil {
			return result, err
		}
	}
	response, err := c.send(ctx, method, path, encodedBody)
	if err != nil {
		return result, err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	switch {
	case err != nil:
		return result, err
	case response.StatusCode >= http.StatusMultipleChoices:
		problem := &Problem{Status: response.StatusCode}
		if json.Unmarshal(content, problem) != nil {
			problem.Detail = fmt.Sprintf("%.200s", bytes.TrimSpace(content))
		}
		return result, problem
	case len(content) == 0:
		return result, nil
	}
	return result, json.Unmarshal(content, &result)
}

// send tries the next URL only after a failed dial, because no server has then seen the request.
func (c *Client) send(ctx context.Context, method, path string, body []byte) (*http.Response, error) {
	firstIndex := int(c.requestCount.Add(1) % uint64(len(c.baseURLs)))
	for attempt := 1; ; attempt++ {
		baseURL := strings.TrimSuffix(c.baseURLs[(firstIndex+attempt)%len(c.baseURLs)], "/")
		request, err := http.NewRequestWithContext(ctx, method, baseURL+path, bytes.NewReader(body))
		if err != nil {
			return nil, err
		}
		request.Header.Set("Authorization", "Bearer "+c.token)
		request.Header.Set("Content-Type", "application/json")
		response, err := c.httpClient.Do(request)
		networkError, ok := errors.AsType[*net.OpError](err)
		if !ok || networkError.Op != "dial" || attempt == len(c.baseURLs) {
			return response, err
		}
	}
}
