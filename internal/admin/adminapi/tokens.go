package adminapi

import (
	"context"
	"iter"
	"net/http"
	"net/url"
	"time"
)

// The scopes of a token.
const (
	ReadOnlyScope = "read_only"
	DatabaseScope = "database"
)

// TokenRequest is the body of POST /v1/tokens.
type TokenRequest struct {
	Scope    string `json:"scope" doc:"read_only or database."`
	Database string `json:"database,omitempty" doc:"The name of an existing database. Only for the scope database."`
	Label    string `json:"label,omitempty" maxLength:"256"`
}

// Token describes a scoped token. Its ID is no secret.
type Token struct {
	ID string `json:"id"`
	TokenRequest
	CreatedAt time.Time `json:"created_at"`
}

// CreatedToken is a new token with its secret, which no later request returns.
type CreatedToken struct {
	Token
	Secret string `json:"token" doc:"The bearer token."`
}

// TokenPage is ordered by ID.
type TokenPage struct {
	Tokens []Token `json:"tokens" nullable:"false"`
	Next   string  `json:"next,omitempty"`
}

// CreateToken creates a scoped token.
func (c *Client) CreateToken(ctx context.Context, request TokenRequest) (CreatedToken, error) {
	return call[CreatedToken](ctx, c, http.MethodPost, "/v1/tokens", request)
}

// ListTokens iterates over all scoped tokens. The iteration ends after an error.
func (c *Client) ListTokens(ctx context.Context) iter.Seq2[Token, error] {
	return listAll(ctx, c, "/v1/tokens", func(page TokenPage) ([]Token, string) { return page.Tokens, page.Next })
}

// RevokeToken deletes the scoped token with id.
func (c *Client) RevokeToken(ctx context.Context, id string) error {
	_, err := call[struct{}](ctx, c, http.MethodDelete, "/v1/tokens/"+url.PathEscape(id), nil)
	return err
}
