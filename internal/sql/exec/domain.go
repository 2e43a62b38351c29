package exec

import (
	"github.com/baltra/baltradb/internal/sql/binder"
	"github.com/baltra/baltradb/internal/sql/builtins"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// domainCache holds a session's compiled domain checks for one catalog.
type domainCache struct {
	catalogHash catalog.Hash
	// checks parallels the Checks of each domain. An entry is absent while it runs, because a check can recurse.
	checks map[types.OID][]*Evaluator
	// memorySize estimates the bytes of checks.
	memorySize int
}

// ReleaseDomainChecks keeps an idle session from retaining more than maxSize bytes of compiled checks.
func (e *Environment) ReleaseDomainChecks(maxSize int) {
	if e.domains.memorySize > maxSize {
		e.domains = domainCache{}
	}
}

// CheckDomains fails unless value satisfies every domain in valueType.
func CheckDomains(environment *Environment, valueType *types.Type, value types.Datum) error {
	return valueType.VisitDomainValues(value, environment.checkDomain)
}

func (e *Environment) checkDomain(declared *types.Type, domain *types.Domain, value types.Datum) error {
	definition, isDefined := e.Catalog.GetTypeDefiner(domain.OID).(*catalog.Table)
	if !isDefined {
		return sqlstate.Errorf(sqlstate.UndefinedObject, `type "%s" does not exist`, domain.Name)
	}
	if value.IsNull() && definition.Columns[0].NotNull {
		return newDomainViolation(sqlstate.NotNullViolation, declared.Domain, "", "domain %s does not allow null values", declared)
	}
	if err := e.Meter.EnterCall(); err != nil {
		return err
	}
	defer e.Meter.LeaveCall()
	if e.domains.checks == nil || e.domains.catalogHash != e.Catalog.GetHash() {
		e.domains = domainCache{catalogHash: e.Catalog.GetHash(), checks: map[types.OID][]*Evaluator{}}
	}
	cached := e.domains.checks
	checks, isCompiled := cached[domain.OID]
	delete(cached, domain.OID)
	if !isCompiled {
		var err error
		if checks, err = e.compileDomainChecks(definition); err != nil {
			return err
		}
	}
	// After a panic, the evaluators still hold the failed statement's values, so they do not return to the cache.
	err := e.runDomainChecks(definition, checks, declared, value)
	cached[domain.OID] = checks
	return err
}

func (e *Environment) runDomainChecks(definition *catalog.Table, checks []*Evaluator, declared *types.Type, value types.Datum) error {
	for i, check := range checks {
		if canHaveEffect(check.expression) {
			if err := e.RecordEffect(); err != nil {
				return err
			}
		}
		check.attach(e)
		result, err := check.Evaluate([]types.Datum{value})
		check.Close()
		if err != nil {
			return err
		}
		if name := definition.Checks[i].Name; !result.IsNull() && !result.GetBool() {
			return newDomainViolation(sqlstate.CheckViolation, declared.Domain, name, `value for domain %s violates check constraint "%s"`, declared, name)
		}
	}
	return e.Meter.Step(1 + len(checks))
}

// canHaveEffect is false for a check whose volatile calls only read the clock or draw random values.
func canHaveEffect(check *plan.Expression) bool {
	return check.Volatility == builtins.Volatile && (check.HasStatefulCalls || plan.CallsSequenceFunction(check.Root))
}

func (e *Environment) compileDomainChecks(definition *catalog.Table) ([]*Evaluator, error) {
	var checks []*Evaluator
	options := plan.Options{Catalog: e.Catalog, Meter: e.Meter, LookupSystemFunctions: e.SystemTables.LookupFunctions}
	for _, check := range definition.Checks {
		expression, err := binder.BindStoredExpression(options, binder.GetCheckSite(definition), check.Expression)
		if err != nil {
			return nil, err
		}
		const sizePerTextByte = 40
		e.domains.memorySize += expression.ConstantSize + sizePerTextByte*len(check.Expression)
		evaluator := NewEvaluator(e, expression)
		evaluator.Close()
		checks = append(checks, evaluator)
	}
	return checks, nil
}

func newDomainViolation(code sqlstate.Code, domain *types.Domain, constraintName, format string, args ...any) error {
	violation := sqlstate.Errorf(code, format, args...)
	violation.Schema, violation.DataType, violation.Constraint = domain.Schema, domain.Name, constraintName
	return violation
}

func (e *execution) compileDomainCheck(expr *plan.Expr) evaluator {
	return e.compileUnary(func(_ *builtins.Context, value types.Datum) (types.Datum, error) {
		return value, CheckDomains(e.environment, expr.Type, value)
	}, expr.Args[0], false)
}
