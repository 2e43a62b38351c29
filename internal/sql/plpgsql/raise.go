package plpgsql

import (
	"cmp"
	"slices"
	"strings"

	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// raiseFields maps the options of RAISE ... USING, apart from ERRCODE, to the fields that they set.
var raiseFields = map[string]func(*sqlstate.Error) *string{
	"message":    func(e *sqlstate.Error) *string { return &e.Message },
	"detail":     func(e *sqlstate.Error) *string { return &e.Detail },
	"hint":       func(e *sqlstate.Error) *string { return &e.Hint },
	"schema":     func(e *sqlstate.Error) *string { return &e.Schema },
	"table":      func(e *sqlstate.Error) *string { return &e.Table },
	"column":     func(e *sqlstate.Error) *string { return &e.Column },
	"constraint": func(e *sqlstate.Error) *string { return &e.Constraint },
	"datatype":   func(e *sqlstate.Error) *string { return &e.DataType },
}

type raiseStatement struct {
	severity  string // Empty for EXCEPTION.
	code      sqlstate.Code
	condition string // The spelling of code, which is the default message.
	// segments is the format's text around its placeholders, so it has one element more than arguments, or none.
	segments  []string
	arguments []*fragment
	options   []raiseOption
}

type raiseOption struct {
	name  string
	value *fragment
}

func (p *bodyParser) parseRaise() action {
	if p.isAt(";") {
		return reraise
	}
	raise := new(raiseStatement)
	if p.isAt("debug", "log", "info", "notice", "warning") {
		raise.severity = strings.ToUpper(p.advance().Text)
	} else {
		p.accept("exception")
	}
	if p.isAtString() {
		p.parseFormat(raise)
	} else if !p.isAt("using") {
		raise.code, raise.condition = p.parseCondition()
	}
	for hasMore := p.accept("using"); hasMore; hasMore = p.accept(",") {
		if name := strings.ToLower(p.token.Text); name != "errcode" && raiseFields[name] == nil {
			p.failNear("unrecognized RAISE statement option")
		}
		name := p.parseIdentifier()
		if name == "message" && raise.segments != nil || name == "errcode" && raise.code != "" ||
			slices.ContainsFunc(raise.options, func(earlier raiseOption) bool { return earlier.name == name }) {
			p.failf(sqlstate.SyntaxError, "RAISE option already specified: %s", strings.ToUpper(name))
		}
		if !p.accept("=", ":=") {
			p.failNear(`syntax error, expected "="`)
		}
		raise.options = append(raise.options, raiseOption{name, p.parseExpression(";", ",")})
	}
	return raise.run
}

func (p *bodyParser) parseFormat(raise *raiseStatement) {
	// A string cannot hold NUL, which therefore can stand for a placeholder.
	raise.segments = strings.Split(strings.NewReplacer("%%", "%", "%", "\x00").Replace(p.parseString()), "\x00")
	if p.accept(",") {
		raise.arguments = p.parseArguments(";", "using")
	}
	if len(raise.arguments) < len(raise.segments)-1 {
		p.failf(sqlstate.SyntaxError, "too few parameters specified for RAISE")
	} else if len(raise.arguments) >= len(raise.segments) {
		p.failf(sqlstate.SyntaxError, "too many parameters specified for RAISE")
	}
}

func reraise(f *frame) (jump, error) {
	if f.caught == nil {
		return jump{}, sqlstate.Errorf(noActiveHandler, "RAISE without parameters cannot be used outside an exception handler")
	}
	return jump{}, f.caught
}

func (r *raiseStatement) run(f *frame) (_ jump, err error) {
	report := &sqlstate.Error{Severity: r.severity, Code: r.code, Message: r.condition, Routine: sqlstate.RaiseRoutine}
	if r.segments != nil {
		if report.Message, err = r.formatMessage(f); err != nil {
			return jump{}, err
		}
	}
	for _, option := range r.options {
		if err := option.apply(f, report); err != nil {
			return jump{}, err
		}
	}
	switch r.severity {
	case "":
		report.Code = cmp.Or(report.Code, sqlstate.RaiseException)
	case "WARNING":
		report.Code = cmp.Or(report.Code, sqlstate.Warning)
	default:
		report.Code = cmp.Or(report.Code, sqlstate.SuccessfulCompletion)
	}
	if r.segments == nil {
		report.Message = cmp.Or(report.Message, string(report.Code))
	}
	if r.severity == "" {
		return jump{}, report
	}
	if err := f.environment.RecordEffect(); err != nil {
		return jump{}, err
	}
	// The client must not see a notice that follows a statement which has yet to fail.
	if err := f.checkTransaction(); err != nil {
		return jump{}, err
	}
	report.Where = f.describeCurrent()
	f.environment.SendNotice(report)
	return jump{}, nil
}

func (r *raiseStatement) formatMessage(f *frame) (string, error) {
	var message strings.Builder
	message.WriteString(r.segments[0])
	for i, argument := range r.arguments {
		text, isNull, err := f.evaluateText(argument)
		if err != nil {
			return "", err
		}
		if isNull {
			text = "<NULL>"
		}
		if message.Len()+len(text) > maxBodySize {
			return "", sqlstate.Errorf(sqlstate.ProgramLimitExceeded, "RAISE message exceeds the limit of %d bytes", maxBodySize).MarkRestriction()
		}
		message.WriteString(text)
		message.WriteString(r.segments[i+1])
	}
	return message.String(), nil
}

func (o raiseOption) apply(f *frame, report *sqlstate.Error) error {
	text, isNull, err := f.evaluateText(o.value)
	switch {
	case err != nil:
		return err
	case isNull:
		return sqlstate.Errorf(sqlstate.NullValueNotAllowed, "RAISE statement option cannot be null")
	case o.name != "errcode":
		*raiseFields[o.name](report) = text
		return nil
	case isValidCode(text):
		report.Code = sqlstate.Code(text)
	default:
		report.Code, err = lookupCondition(text)
	}
	report.Message = cmp.Or(report.Message, text)
	return err
}

func (p *bodyParser) parseAssert() action {
	condition := p.parseExpression(";", ",")
	var message *fragment
	if p.accept(",") {
		message = p.parseExpression(";")
	}
	return func(f *frame) (jump, error) {
		if setting, _ := f.environment.Session.GetSetting("plpgsql.check_asserts"); setting == "off" {
			return jump{}, nil
		}
		if isTrue, err := f.isTrue(condition); isTrue || err != nil {
			return jump{}, err
		}
		text := types.Null
		if message != nil {
			var err error
			if text, err = f.evaluateAs(message, types.Text); err != nil {
				return jump{}, err
			}
		}
		return jump{}, sqlstate.Errorf(sqlstate.AssertFailure, "%s", cmp.Or(text.GetText(), "assertion failed"))
	}
}
