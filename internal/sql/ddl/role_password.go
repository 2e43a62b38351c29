package ddl

import (
	"bytes"
	"cmp"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sqlstate"
	"github.com/baltra/baltradb/internal/tenant"
)

// stepsPerPassword is the metered work of PBKDF2, and stepsPerPasswordByte that of SASLprep.
const stepsPerPassword, stepsPerPasswordByte = 50_000, 10

// setPassword applies a PASSWORD clause, which may be nil.
func (e *executor) setPassword(role *catalog.Role, option *pg.DefElem) error {
	if option == nil {
		return nil
	} else if role.OID < catalog.FirstUserOID {
		return sqlstate.Unsupportedf("changing the password of the database's owner in SQL").WithHint("The admin API changes it.")
	}
	password := option.Arg.GetString_().GetSval()
	if err := e.Meter.Step(stepsPerPassword + stepsPerPasswordByte*min(len(password), tenant.MaxRolePasswordLength)); err != nil {
		return err
	}
	e.Meter.Pause()
	verifier, err := tenant.MakeRoleVerifier(password)
	e.Meter.Resume()
	if err != nil {
		return err
	} else if verifier == nil && option.Arg != nil {
		e.addNotice(sqlstate.SuccessfulCompletion, "empty string is not a valid password, clearing password")
	}
	if e.committed.GetRole(role.OID) != nil {
		e.Txn.RequireUpload()
	}
	return e.storeVerifier(role.Name, verifier)
}

// storeVerifier removes the password of the named role if verifier is nil. The schema lock orders it with a rename or a drop of the role.
func (e *executor) storeVerifier(roleName string, verifier []byte) error {
	if err := e.prepareChange(catalog.DatabaseOID); err != nil {
		return err
	}
	e.Txn.MarkSchemaChanged() // A restore detects the change by the schema version.
	if verifier == nil {
		return e.Txn.Delete(tenant.MakeRolePasswordKey(roleName))
	}
	return e.Txn.Put(tenant.MakeRolePasswordKey(roleName), verifier)
}

func (e *executor) moveVerifier(oldName, newName string) error {
	results, err := e.Txn.Read(e.StatementContext, []kv.Read{{Start: tenant.MakeRolePasswordKey(oldName)}}, kv.ReadOptions{})
	if err != nil {
		return err
	}
	var verifier []byte
	if pairs := results[0].Pairs; len(pairs) > 0 {
		verifier = bytes.Clone(pairs[0].Value)
	}
	return cmp.Or(e.storeVerifier(oldName, nil), e.storeVerifier(newName, verifier))
}
