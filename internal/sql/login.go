package sql

import (
	"context"
	"errors"
	"time"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/schema"
	"github.com/baltra/baltradb/internal/sql/settings"
	"github.com/baltra/baltradb/internal/sqlstate"
	"github.com/baltra/baltradb/internal/tenant"
)

// loginCatalogTimeout outlasts a failover, after which the request for a large catalog fails by itself.
const loginCatalogTimeout = 30 * time.Second

// throttledLoginRate is the number of logins per second above which those of a throttled database are delayed.
const throttledLoginRate = 20

// ErrLoginTimeout ends a login for which storage has not answered.
var ErrLoginTimeout = sqlstate.Errorf(sqlstate.CannotConnectNow, "the database's replicas did not answer the login in time")

// Login is a client's attempt to connect to a database, which may not exist.
type Login struct {
	engine *Engine
	// name is the user name of the owner or of the operator. The operator's sessions share no state with the others of their database.
	name, databaseName string
	// roleName is set for any other user, whose sessions count among the owner's.
	roleName string
	// database is nil if there is none with the name.
	database kv.Database
	header   kv.Header
	stored   kv.Catalog
	// cached is the node's catalog of the database when the login started, or nil.
	cached *schema.Snapshot
	// isReadOnly is set once the client has proven the read-only password.
	isReadOnly bool
}

// StartLogin reads a database's header, and its catalog if that is small. Only the password check reveals whether the database exists.
func (e *Engine) StartLogin(ctx context.Context, userName, databaseName string) (*Login, error) {
	login := &Login{engine: e, name: userName, databaseName: databaseName}
	isOperator := userName == tenant.MakeOperatorName(databaseName)
	if userName != databaseName && !isOperator {
		login.name, login.roleName = databaseName, userName
	}
	if userName == "" || !tenant.IsValidName(databaseName) {
		return login, nil
	}
	var cachedVersion kv.Version
	if state := e.tenants.find(login.name); state != nil {
		if login.cached = state.Schemas.GetLatest(); login.cached != nil {
			cachedVersion = login.cached.Version
		}
	}
	database, header, stored, err := e.options.Cluster.OpenDatabase(ctx, databaseName, cachedVersion)
	if errors.Is(err, kv.ErrDatabaseNotFound) {
		return login, nil
	}
	if isOperator && err == nil {
		database, header.IsSuspended = database.OpenForOperator(), false
		header.Verifier, header.ReadOnlyVerifier = header.OperatorVerifier, nil
	} else if login.roleName != "" && err == nil {
		header.Verifier, err = tenant.ReadRoleVerifier(ctx, database, userName)
	}
	login.database, login.header, login.stored = database, header, stored
	return login, err
}

func (l *Login) getVerifiers() tenant.Verifiers {
	if l.roleName != "" {
		return tenant.Verifiers{ReadWrite: l.header.Verifier, DatabaseName: l.databaseName}
	}
	return tenant.Verifiers{ReadWrite: l.header.Verifier, ReadOnly: l.header.ReadOnlyVerifier}
}

// StartConversation starts the SCRAM exchange; see tenant.Authenticator.
func (l *Login) StartConversation(certificateHash []byte) (*tenant.Conversation, error) {
	return l.engine.options.Authenticator.StartConversation(l.getUserName(), l.getVerifiers(), certificateHash)
}

// FinishConversation is tenant.Conversation.RespondToFinal that also records which password the client has proven.
func (l *Login) FinishConversation(ctx context.Context, conversation *tenant.Conversation, clientFinal []byte) ([]byte, error) {
	serverFinal, err := conversation.RespondToFinal(ctx, clientFinal)
	l.isReadOnly = conversation.IsReadOnly()
	return serverFinal, err
}

// CheckPassword returns SQLSTATE 28P01 unless password is the database's.
func (l *Login) CheckPassword(ctx context.Context, password string) (err error) {
	l.isReadOnly, err = l.engine.options.Authenticator.CheckPassword(ctx, l.getUserName(), l.getVerifiers(), password)
	return err
}

// OpenSession returns a suspended session. The client must have proven the password.
func (l *Login) OpenSession(options SessionOptions) (*Session, error) {
	if l.database == nil {
		return nil, tenant.NewLoginError(l.getUserName())
	} else if l.header.IsSuspended {
		return nil, sqlstate.Errorf(sqlstate.ObjectNotInPrerequisiteState, `database "%s" is suspended`, l.databaseName)
	}
	options.isReadOnly = l.isReadOnly
	s, snapshot, err := l.openSession(options)
	if err == nil && snapshot.Catalog.NeedsMigration() {
		if err := l.finishUpgrade(s.tenant, snapshot.Catalog); err != nil {
			s.Close()
			return nil, err
		}
	}
	return s, err
}

func (l *Login) installCatalog(schemas *schema.Cache) (*schema.Snapshot, error) {
	ctx, cancel := context.WithTimeoutCause(context.Background(), loginCatalogTimeout, ErrLoginTimeout)
	defer cancel()
	return schemas.InstallOpened(ctx, l.stored, l.cached)
}

// delayThrottledLogin slows down a database that is over its budget and keeps connecting, as pools do after each refusal. The login
// still succeeds, so that its statement gets SQLSTATE 53400 with the retry delay.
func (s *Session) delayThrottledLogin() (isThrottled bool) {
	if isThrottled = sqlstate.HasCode(s.admitWork(admission.StageNew), sqlstate.ConfigurationLimitExceeded); isThrottled {
		s.meter.Stop()
		s.engine.throttledLoginPacer.DelayRefusal(context.Background(), s.tenant.Name)
	}
	return isThrottled
}

func (l *Login) openSession(options SessionOptions) (*Session, *schema.Snapshot, error) {
	state, err := l.engine.tenants.acquire(l.name, l.databaseName, l.header.Incarnation, l.database, options.isReadOnly)
	if err != nil {
		return nil, nil, err
	}
	s := newSession(l.engine, state, options)
	l.engine.sessions.reserveKey(s)
	s.startContext()
	snapshot, err := l.installCatalog(state.Schemas)
	var initial *settings.Values
	var role *catalog.Role
	if err == nil {
		role, err = l.authorizeRole(snapshot.Catalog)
	}
	if err == nil {
		initial, err = s.makeLoginSettings(snapshot.Catalog, role)
	}
	if err == nil {
		err = s.reserveLoginSettings(initial)
	}
	isThrottled := err == nil && !options.IsSingleRequest && s.delayThrottledLogin()
	s.meter.Stop()
	if err != nil {
		l.engine.sessions.remove(s)
		l.engine.tenants.release(state, options.isReadOnly)
		return nil, nil, err
	}
	s.initialize(snapshot, initial)
	if role.OID != catalog.UserRoleOID {
		s.runner.Session.SetSessionRole(role.OID)
	}
	l.engine.metrics.sessionCount.Inc()
	switch {
	case options.IsSingleRequest:
		s.meter.Charge(admission.RequestUnit)
	case isThrottled:
		// A refusal discards this. Otherwise reconnections alone could keep a small budget in debt.
		s.meter.Charge(admission.ConnectionCost)
	default:
		s.meter.ChargeOwedCost(admission.ConnectionCost)
	}
	s.activity.session.StartTime, s.activity.session.RoleOID = time.Now(), s.runner.Session.GetSessionRole()
	s.Suspend()
	l.engine.sessions.publish(s)
	return s, snapshot, nil
}
