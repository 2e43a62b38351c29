package sqlhttp

import (
	"cmp"
	"context"
	"crypto/sha256"
	"net/url"
	"strings"

	"github.com/maypok86/otter/v2"

	"github.com/baltra/baltradb/internal/idlesync"
	"github.com/baltra/baltradb/internal/ingress"
	"github.com/baltra/baltradb/internal/sql"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// maxLoginRecordCount bounds the remembered logins, at about 1 kB each.
const maxLoginRecordCount = 20_000

// errLoginOutdated ends a session that has had no effect. No client sees it.
var errLoginOutdated = &sqlstate.Error{Severity: sql.SeverityFatal, Code: sqlstate.QueryCanceled, Message: "the reused login is outdated"}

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

func newLoginCache() *otter.Cache[loginKey, *sql.LoginRecord] {
	return otter.Must(&otter.Options[loginKey, *sql.LoginRecord]{MaximumSize: maxLoginRecordCount})
}

// logIn checks the password against a header that was read after the request arrived.
func (h *Handler) logIn(ctx context.Context, client credentials) (*sql.Login, error) {
	login, err := h.engine.StartLogin(ctx, client.userName, client.databaseName)
	if err == nil {
		err = login.CheckPassword(ctx, client.password)
	}
	if err != nil {
		h.logins.Invalidate(client.key)
	}
	return login, err
}

// runWithLogin runs a session with a valid login. If the same credentials were valid before, it first tries the earlier login
// while it checks the current one, which saves a query without effects one round trip to storage.
func (h *Handler) runWithLogin(x *exchange, client credentials) error {
	ctx := x.ctx
	getCurrent := idlesync.OnceValues(func() (*sql.Login, error) { return h.logIn(ctx, client) })
	earlier, ticket := h.findEarlierLogin(client), ingress.GetTicket(ctx)
	// Known credentials on a reused connection are a statement, which the overload gate schedules.
	if earlier == nil || !ticket.HasLogin() {
		x.detachTask()
		if err := ticket.WaitForLogin(ctx, client.databaseName); err != nil {
			return err
		}
	}
	if earlier != nil {
		ticket.Release()
		awaitLogin := func() error {
			if current, err := getCurrent(); err != nil || !current.IsEquivalent(earlier) {
				return errLoginOutdated
			}
			return nil
		}
		// A session succeeds only with a valid login.
		err := x.runSession(earlier, client.parameters, awaitLogin)
		if err == nil {
			return nil
		}
		x.detachTask()
		if awaitLogin() == nil {
			return err
		}
	}
	current, err := getCurrent()
	if err != nil {
		return err
	}
	ticket.Release()
	h.logins.Set(client.key, current.MakeRecord())
	return x.runSession(current, client.parameters, nil)
}

func (h *Handler) findEarlierLogin(client credentials) *sql.Login {
	if record, isPresent := h.logins.GetIfPresent(client.key); isPresent {
		return record.Reuse()
	}
	return nil
}
