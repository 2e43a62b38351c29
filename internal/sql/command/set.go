package command

import (
	"cmp"
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/output"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/portal"
	"github.com/baltra/baltradb/internal/sql/settings"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

const transactionDeferrable = "transaction_deferrable"

// getSetting returns a run-time parameter as SHOW prints it, or false if none has the name.
func (e *Executor) getSetting(name string) (string, bool) {
	switch settings.NormalizeName(name) {
	case settings.TransactionReadOnly:
		return settings.FormatBoolean(e.Runner.IsReadOnly()), true
	case settings.SessionAuthorization:
		return e.getSessionUserName(), true
	}
	return e.Runner.Session.GetSettings().Get(name)
}

// assignSetting is SET, or SET LOCAL if isLocal is set.
func (e *Executor) assignSetting(name, text string, isLocal bool) error {
	switch settings.NormalizeName(name) {
	case settings.TransactionReadOnly:
		return e.assignReadOnly(text)
	case settings.SessionAuthorization:
		return e.assignSessionUser(text, isLocal)
	case transactionDeferrable:
		if _, err := settings.ParseBoolean(transactionDeferrable, text); err != nil {
			return err
		} else if err := e.Runner.CheckDeferrableAssignable(); err != nil {
			return err
		}
		isLocal = true
	case settings.Role:
		if err := e.checkRoleAssignment(text); err != nil {
			return err
		}
	}
	updated, err := e.Runner.Session.GetSettings().With(name, text)
	if err != nil {
		return err
	}
	sessionUpdated := e.Runner.Session.GetSessionSettings()
	if !isLocal && sessionUpdated == e.Runner.Session.GetSettings() {
		sessionUpdated = updated
	} else if !isLocal {
		sessionUpdated, err = sessionUpdated.With(name, text)
	} else if _, exists := sessionUpdated.Get(name); !exists {
		// A parameter that SET LOCAL creates stays defined, and empty.
		sessionUpdated, err = sessionUpdated.With(name, "")
	}
	if err != nil {
		return err
	}
	return e.Runner.SetSettings(updated, sessionUpdated)
}

func (e *Executor) assignReadOnly(text string) error {
	isReadOnly, err := settings.ParseBoolean(settings.TransactionReadOnly, text)
	if err != nil {
		return err
	}
	return e.Runner.SetReadOnly(isReadOnly)
}

func (e *Executor) resetAllSettings() error {
	// As in PostgreSQL, custom parameters stay defined, and empty.
	reset := e.resetSettings.WithCustomNamesOf(e.Runner.Session.GetSettings())
	return e.Runner.SetSettings(reset, reset)
}

// resetAllButRole executes RESET ALL.
func (e *Executor) resetAllButRole() error {
	session := &e.Runner.Session
	reset := e.resetSettings.WithCustomNamesOf(session.GetSettings())
	current, err := reset.WithRoles(session.GetSettings().SessionUserName, session.GetSettings().RoleName)
	lasting, lastingErr := reset.WithRoles(session.GetSessionSettings().SessionUserName, session.GetSessionSettings().RoleName)
	if err := cmp.Or(err, lastingErr); err != nil {
		return err
	}
	return e.Runner.SetSettings(current, lasting)
}

// setTransactionModes applies the options of BEGIN or SET TRANSACTION. With the prefix "default_" they apply to later
// transactions.
func (e *Executor) setTransactionModes(modes []*pg.Node, prefix string) error {
	for _, mode := range modes {
		option := mode.GetDefElem()
		if err := e.assignSetting(prefix+option.Defname, formatConstant(option.Arg.GetAConst()), prefix == ""); err != nil {
			return err
		}
	}
	return nil
}

func (e *Executor) executeSet(node *pg.VariableSetStmt) (string, error) {
	switch node.Kind {
	case pg.VariableSetKind_VAR_RESET_ALL:
		return "RESET", e.resetAllButRole()
	case pg.VariableSetKind_VAR_RESET:
		return "RESET", e.resetSetting(node)
	case pg.VariableSetKind_VAR_SET_DEFAULT:
		return "SET", e.resetSetting(node)
	case pg.VariableSetKind_VAR_SET_CURRENT:
		text, _ := e.getSetting(node.Name)
		return "SET", e.assignSetting(node.Name, text, node.IsLocal)
	case pg.VariableSetKind_VAR_SET_MULTI:
		switch node.Name {
		case "TRANSACTION":
			return "SET", e.setTransactionModes(node.Args, "")
		case "SESSION CHARACTERISTICS":
			return "SET", e.setTransactionModes(node.Args, "default_")
		}
		return "", sqlstate.Unsupportedf("SET %s", node.Name)
	}
	text, err := e.formatSetArguments(node.Name, node.Args)
	if err != nil {
		return "", err
	}
	return "SET", e.assignSetting(node.Name, text, node.IsLocal)
}

func (e *Executor) resetSetting(node *pg.VariableSetStmt) error {
	switch name := settings.NormalizeName(node.Name); name {
	case settings.SessionAuthorization:
		// As in PostgreSQL, this implies RESET ROLE.
		return e.assignRoles("", e.resetSettings.RoleName, node.IsLocal)
	case settings.TransactionReadOnly, transactionDeferrable, "transaction_isolation":
		return sqlstate.Errorf(sqlstate.FeatureNotSupported, `parameter "%s" cannot be reset`, name)
	}
	text, _ := e.resetSettings.Get(node.Name)
	return e.assignSetting(node.Name, text, node.IsLocal)
}

// formatSetArguments returns the text that set_config would take for the arguments of SET.
func (e *Executor) formatSetArguments(name string, arguments []*pg.Node) (string, error) {
	if cast := arguments[0].GetTypeCast(); cast != nil {
		return e.formatZoneInterval(cast)
	}
	isSearchPath := strings.EqualFold(name, "search_path")
	if len(arguments) > 1 && !isSearchPath && !strings.EqualFold(name, "datestyle") {
		return "", sqlstate.Errorf(sqlstate.InvalidParameterValue, "SET %s takes only one argument", name)
	}
	texts := make([]string, len(arguments))
	for index, argument := range arguments {
		texts[index] = formatConstant(argument.GetAConst())
		if isSearchPath {
			texts[index] = types.QuoteIdentifier(texts[index])
		}
	}
	return strings.Join(texts, ", "), nil
}

// formatZoneInterval converts the argument of SET TIME ZONE INTERVAL to a number of hours.
func (e *Executor) formatZoneInterval(cast *pg.TypeCast) (string, error) {
	const microsecondsPerHour = 3600e6
	intervalType, err := e.environment.Catalog.ResolveType(catalog.SearchPath{}, cast.TypeName)
	if err != nil {
		return "", err
	}
	text := formatConstant(cast.Arg.GetAConst())
	value, err := intervalType.ParseAndCoerce(&e.environment.Settings, text)
	if err != nil {
		return "", err
	}
	interval := value.GetInterval()
	if interval.Months != 0 || interval.Days != 0 {
		return "", sqlstate.Errorf(sqlstate.InvalidParameterValue, `invalid value for parameter "TimeZone": "INTERVAL '%s'"`, text).
			WithDetail("Cannot specify months or days in time zone interval.")
	}
	return strconv.FormatFloat(float64(interval.Microseconds)/microsecondsPerHour, 'f', -1, 64), nil
}

func formatConstant(constant *pg.A_Const) string {
	if integer := constant.GetIval(); integer != nil {
		return strconv.Itoa(int(integer.Ival))
	}
	return constant.GetSval().GetSval() + constant.GetFval().GetFval()
}

func describeShow(name string) output.Result {
	names := []string{settings.GetCanonicalName(name)}
	if name == "all" {
		names = []string{"name", "setting", "description"}
	}
	result := output.Result{ReturnsRows: true}
	for _, columnName := range names {
		result.Columns = append(result.Columns, plan.Column{Name: columnName, Type: types.Text})
	}
	return result
}

func (e *Executor) startShow(p *portal.Portal, name string) error {
	var rows [][]types.Datum
	if name == "all" {
		for _, name := range settings.ListNames() {
			text, _ := e.getSetting(name)
			rows = append(rows, []types.Datum{types.NewText(name), types.NewText(text), types.NewText("")})
		}
	} else if text, exists := e.getSetting(name); exists {
		rows = [][]types.Datum{{types.NewText(text)}}
	} else {
		return settings.NewUnknownError(name)
	}
	p.Command, p.Result = "SHOW", describeShow(name)
	p.ProduceRow = func() (row []types.Datum, _ error) {
		if len(rows) > 0 {
			row, rows = rows[0], rows[1:]
		}
		return row, nil
	}
	return nil
}

// GetResetSettings returns what RESET restores.
func (e *Executor) GetResetSettings() *settings.Values { return e.resetSettings }
