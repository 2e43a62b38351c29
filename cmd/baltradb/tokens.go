package main

import (
	"context"
	"strconv"
	"time"

	"github.com/baltra/baltradb/internal/admin/adminapi"
)

type tokenCommands struct {
	Create createTokenCommand `cmd:"" help:"Create a token that is read-only, or limited to one database."`
	List   listTokensCommand  `cmd:"" help:"List the scoped tokens."`
	Revoke revokeTokenCommand `cmd:"" help:"Revoke a scoped token, at once."`
}

type createTokenCommand struct {
	clientFlags
	ReadOnly bool   `env:"-" xor:"scope" required:"" help:"Allow reading the state of the cluster and of all databases."`
	Database string `env:"-" xor:"scope" required:"" placeholder:"NAME" help:"Allow the snapshots, restores, clones and passwords of this database."`
	Label    string `help:"Text that identifies the token's holder."`
}

func (c *createTokenCommand) Run(ctx context.Context, client *adminapi.Client) error {
	request := adminapi.TokenRequest{Scope: adminapi.DatabaseScope, Database: c.Database, Label: c.Label}
	if c.ReadOnly {
		request.Scope = adminapi.ReadOnlyScope
	}
	created, err := client.CreateToken(ctx, request)
	if err != nil {
		return err
	}
	return c.printResult(created, [][]any{{"id", created.ID}, {"token", created.Secret}})
}

type listTokensCommand struct{ clientFlags }

func (c *listTokensCommand) Run(ctx context.Context, client *adminapi.Client) error {
	page := adminapi.TokenPage{Tokens: []adminapi.Token{}}
	rows := [][]any{{"ID", "SCOPE", "DATABASE", "CREATED", "LABEL"}}
	for token, err := range client.ListTokens(ctx) {
		if err != nil {
			return err
		}
		page.Tokens = append(page.Tokens, token)
		rows = append(rows, []any{token.ID, token.Scope, token.Database, token.CreatedAt.Format(time.RFC3339), strconv.Quote(token.Label)})
	}
	return c.printResult(page, rows)
}

type revokeTokenCommand struct {
	clientFlags
	ID string `arg:"" help:"ID of the token."`
}

func (c *revokeTokenCommand) Run(ctx context.Context, client *adminapi.Client) error {
	return client.RevokeToken(ctx, c.ID)
}
