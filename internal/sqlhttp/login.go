package sqlhttp

import (
	"cmp"
	"context"
	"crypto/sha256"
	"net/url"
	"strings"

	"github.com/baltra/baltradb/internal/ingress"
	"github.com/baltra/baltradb/internal/sql"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// maxKnownLoginCount bounds Handler.knownLogins, at about 100 bytes each.
const maxKnownLoginCount = 20_000

// credentials is the content of a connection string.
type credentials struct {
	userName, password, databaseName string
	parameters                       [][2]string
	key                              loginKey
}

// literalEscapes escapes the characters that libpq takes literally, and at which package url would drop the rest of a value.
var literalEscapes = strings.NewReplacer(";", "%3B", "#", "%23")

// parseCredentials copies the names, which caches retain, out of connectionString.
func parseCredentials(connectionString string) (credentials, error) {
	address, err := url.Parse(literalEscapes.Replace(connectionString))
	var query url.Values
	if err == nil {
		query, err = url.ParseQuery(address.RawQuery)
	}
	// err is not shown, because it quotes the password.
	if err != nil || address.User == nil {
		return credentials{}, sqlstate.Errorf(sqlstate.InvalidAuthorizationSpecification,
			"the header Neon-Connection-String must have the form postgres://NAME:PASSWORD@HOST/NAME")
	}
	client := credentials{userName: strings.Clone(address.User.Username()), key: sha256.Sum256([]byte(connectionString))}
	client.databaseName = cmp.Or(strings.Clone(strings.TrimPrefix(address.Path, "/")), client.userName)
	client.password, _ = address.User.Password()
	for _, options := range query["options"] {
		client.parameters = append(client.parameters, [2]string{"options", options})
	}
	return client, nil
}

// loginKey is the digest of a connection string.
type loginKey = [sha256.Size]byte

// logIn checks the password against a header that was read after the request arrived.
func (h *Handler) logIn(x *exchange, client credentials) (*sql.Login, error) {
	ctx, ticket := x.ctx, ingress.GetTicket(x.ctx)
	x.detachTask()
	if x.connection == nil {
		var cancel context.CancelFunc
		ctx, cancel = context.WithCancel(ctx)
		defer cancel()
		ticket.CancelOnEviction(cancel)
	}
	// Known credentials on a reused connection are a statement, which the overload gate schedules.
	_, isKnown := h.knownLogins.GetIfPresent(client.key)
	if !isKnown || !ticket.HasLogin() {
		if err := ticket.WaitForLogin(ctx, client.databaseName); err != nil {
			return nil, err
		}
	}
	login, err := h.engine.StartLogin(ctx, client.userName, client.databaseName)
	if err == nil {
		err = login.CheckPassword(ctx, client.password)
	}
	if err != nil {
		h.knownLogins.Invalidate(client.key)
	} else if !isKnown {
		h.knownLogins.Set(client.key, struct{}{})
	}
	return login, err
}
