package admin

import (
	"context"
	"fmt"
	"net/http"

	"github.com/baltra/baltradb/internal/admin/adminapi"
	"github.com/baltra/baltradb/internal/admin/tokens"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/tenant"
)

type tokenInput struct {
	ID string `path:"id"`
}

func (s *server) registerTokenOperations() {
	register(s.api, route{method: http.MethodPost, path: "/v1/tokens", id: "create-token",
		summary: "Create a token that is read-only, or limited to one database", status: http.StatusCreated}, s.createToken)
	register(s.api, route{method: http.MethodGet, path: "/v1/tokens", id: "list-tokens", summary: "List the scoped tokens"}, s.listTokens)
	register(s.api, route{method: http.MethodDelete, path: "/v1/tokens/{id}", id: "revoke-token", summary: "Revoke a scoped token"}, s.revokeToken)
}

func convertToken(token tokens.Token) adminapi.Token {
	converted := adminapi.Token{ID: token.ID, TokenRequest: adminapi.TokenRequest{Scope: token.Scope, Label: token.Label}, CreatedAt: token.CreatedAt}
	if token.Database != nil {
		converted.Database = token.Database.Name
	}
	return converted
}

func (s *server) createToken(ctx context.Context, input *body[adminapi.TokenRequest]) (*body[adminapi.CreatedToken], error) {
	request := input.Body
	token := tokens.Token{Scope: request.Scope, Label: request.Label}
	switch {
	case request.Scope == adminapi.DatabaseScope && request.Database != "":
		database, err := s.Tenants.GetDatabase(ctx, request.Database)
		if err != nil {
			return nil, err
		}
		token.Database = &kv.PinnedDatabase{Name: database.Name, CreationVersion: database.Header.GetCreationVersion()}
		addAuditFields(ctx, "database", database.Name)
	case request.Scope != adminapi.ReadOnlyScope || request.Database != "":
		return nil, fmt.Errorf("%w: scope is %.20q and database is %.64q, expected scope %q with a database or scope %q without one",
			tenant.ErrInvalidArgument, request.Scope, request.Database, adminapi.DatabaseScope, adminapi.ReadOnlyScope)
	}
	token, secret, err := s.Tokens.Create(ctx, token)
	addAuditFields(ctx, "created_token_id", token.ID, "created_scope", token.Scope)
	return &body[adminapi.CreatedToken]{adminapi.CreatedToken{Token: convertToken(token), Secret: secret}}, err
}

func (s *server) listTokens(ctx context.Context, input *pageInput) (*body[adminapi.TokenPage], error) {
	listed, err := s.Tokens.List(ctx, input.After, input.Limit+1)
	var next string
	if len(listed) > input.Limit {
		listed = listed[:input.Limit]
		next = listed[input.Limit-1].ID
	}
	return &body[adminapi.TokenPage]{adminapi.TokenPage{Tokens: convertAll(listed, convertToken), Next: next}}, err
}

func (s *server) revokeToken(ctx context.Context, input *tokenInput) (*struct{}, error) {
	return nil, s.Tokens.Revoke(ctx, input.ID)
}
