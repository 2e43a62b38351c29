package transaction

import (
	"cmp"
	"errors"
	"slices"

	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/schema"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// A block without locks can keep the catalog of its snapshot, so storage does not report a later REVOKE or policy to it. Its
// statements are therefore compared with the latest catalog too. The owner's are exempt, so that its dump outlives any DDL.
// The latest catalog only refuses a statement: applied to the rows of the snapshot, it could expose rows that no committed state does.

// checkLatestAccess fails if the session has lost access to an object that such a block has used.
func (v *Verifier) checkLatestAccess() (err error) {
	r := v.runner
	keepsCatalog := r.storage.isPinned || r.storage.isInteractive && r.storage.hasRead && !r.storage.LocksReads()
	if !keepsCatalog || r.execution != executingForClient || r.storage.IsWatchedSchemaConfirmed() {
		return nil
	}
	v.recordCurrentRole()
	if r.Session.GetLoginRole() == catalog.UserRoleOID && slices.Equal(v.usedRoleOIDs, []catalog.OID{catalog.UserRoleOID}) {
		return nil
	}
	defer func() {
		if err != nil {
			r.output.DiscardNotices() // They can show revoked rows.
		}
	}()
	if v.latestSchema == nil {
		if v.latestSchema, err = r.storage.probeLatestSchema(); err != nil {
			return err
		}
	}
	if v.latestSchema.Version <= r.Session.schema.Version {
		return nil
	}
	return r.compareAccess(r.Session.schema.Catalog, v.latestSchema.Catalog)
}

// RecordAccess implements exec.CatalogObserver.
func (c *catalogReads) RecordAccess(access plan.ObjectAccess) {
	if access.RoleOID == 0 {
		access.RoleOID = c.storage.runner.environment.Access.RoleOID
		if !c.storage.runner.Session.HasDefiner() {
			c.storage.runner.Verifier.recordCurrentRole() // compareAccess adds the owners of definer functions.
		}
	}
	c.accesses = insertAccess(c.accesses, access)
}

// RecordMembershipTest implements exec.CatalogObserver. It omits members other than the session's roles, which bounds its memory.
func (c *catalogReads) RecordMembershipTest(memberOID, roleOID catalog.OID) {
	if r := c.storage.runner; memberOID == r.environment.Access.RoleOID || memberOID == r.Session.GetLoginRole() {
		c.membershipTests = insertAccess(c.membershipTests, plan.ObjectAccess{RoleOID: memberOID, ObjectOID: roleOID})
	}
}

// insertAccess adds access to sorted, unless that contains it.
func insertAccess(sorted []plan.ObjectAccess, access plan.ObjectAccess) []plan.ObjectAccess {
	index, exists := slices.BinarySearchFunc(sorted, access, func(a, b plan.ObjectAccess) int {
		return cmp.Or(cmp.Compare(a.RoleOID, b.RoleOID), cmp.Compare(a.ObjectOID, b.ObjectOID))
	})
	if exists {
		return sorted
	}
	return slices.Insert(sorted, index, access)
}

// listUsedOIDs adds the objects of accesses to oids, which lacks the sequences that functions have only read.
func (c *catalogReads) listUsedOIDs() []catalog.OID {
	oids := slices.Clone(c.oids)
	for _, access := range c.accesses {
		if !slices.Contains(c.oids, access.ObjectOID) {
			oids = append(oids, access.ObjectOID)
		}
	}
	return oids
}

// listAccessingRoles returns those of roleOIDs whose privileges have applied to an object, or all if it has no entry in accesses.
func (c *catalogReads) listAccessingRoles(objectOID catalog.OID, roleOIDs []catalog.OID) (accessingOIDs []catalog.OID) {
	isRecorded := false
	for _, access := range c.accesses {
		if access.ObjectOID == objectOID {
			isRecorded = true
			if slices.Contains(roleOIDs, access.RoleOID) {
				accessingOIDs = append(accessingOIDs, access.RoleOID)
			}
		}
	}
	if !isRecorded {
		return roleOIDs
	}
	return accessingOIDs
}

// recordCurrentRole accompanies each use of an object and each change of the role, because a routine can restore its caller's role
// before checkLatestAccess.
func (v *Verifier) recordCurrentRole() {
	if oid := v.runner.environment.Access.RoleOID; oid != 0 && !slices.Contains(v.usedRoleOIDs, oid) {
		v.usedRoleOIDs = append(v.usedRoleOIDs, oid)
	}
}

// watchSchema spares the next checkLatestAccess its request while the catalog of a READ ONLY block is the latest.
func (t *storageTxn) watchSchema() {
	var version kv.Version
	if kept := t.runner.Session.schema; t.isPinned && kept.Version == t.runner.database.Schemas.GetLatest().Version {
		version = kept.Version
	}
	t.WatchSchema(version)
}

// probeLatestSchema is fetchLatestSchema without the queue of the schema cache, unless that cache is outdated.
func (t *storageTxn) probeLatestSchema() (*schema.Snapshot, error) {
	r := t.runner
	cached, probe := r.database.Schemas.GetLatest(), t.beginProbe()
	defer probe.Rollback()
	probe.SetSchemaVersion(cached.Version)
	if err := probe.Check(r.environment.StatementContext); !errors.Is(err, kv.ErrSchemaChanged) {
		return cached, err
	}
	return r.Session.fetchLatestSchema(r.environment.StatementContext)
}

// compareAccess returns 42501 if latest lacks a role of the statement, or a privilege on a used object, and 40001 if it may hide
// a used table's rows. Views and functions can use the access of their owners.
func (r *Runner) compareAccess(kept, latest *catalog.Catalog) error {
	for _, oid := range r.Verifier.usedRoleOIDs {
		if loginOID := r.Session.GetLoginRole(); kept.IsMember(loginOID, oid, catalog.OptionSet) && !latest.IsMember(loginOID, oid, catalog.OptionSet) {
			name := catalog.RoleNames{Catalog: kept, DatabaseName: r.database.Name}.GetName(oid)
			return sqlstate.Errorf(sqlstate.InsufficientPrivilege, `permission denied to set role "%s"`, name)
		}
	}
	var objects []catalog.Object
	roleOIDs := slices.Clone(r.Verifier.usedRoleOIDs)
	for _, oid := range r.catalogReads.listUsedOIDs() {
		object := kept.GetObject(oid)
		if oid < catalog.FirstUserOID || object == nil {
			continue
		}
		objects = append(objects, object)
		if ownerOID := object.GetHeader().GetOwner(); usesOwnerAccess(object) && !slices.Contains(roleOIDs, ownerOID) {
			roleOIDs = append(roleOIDs, ownerOID)
		}
	}
	for _, object := range objects {
		for _, roleOID := range r.catalogReads.listAccessingRoles(object.GetHeader().OID, roleOIDs) {
			if err := r.meter.Step(stepsPerAccessComparison); err != nil {
				return err
			} else if err := compareObjectAccess(kept, latest, roleOID, object); err != nil {
				return err
			}
		}
	}
	return r.compareAccessRules(kept, latest, objects, roleOIDs)
}

// compareAccessRules returns 40001 if objects has a view, a definer function or a table whose policies apply to one of roleOIDs, and any of
// its views or functions differs in latest, or a role that it may test. The effect on access is undecidable. Without those objects,
// privileges alone determine access.
func (r *Runner) compareAccessRules(kept, latest *catalog.Catalog, objects []catalog.Object, roleOIDs []catalog.OID) error {
	if !slices.ContainsFunc(objects, func(object catalog.Object) bool {
		table, isTable := object.(*catalog.Table)
		return usesOwnerAccess(object) || isTable && slices.ContainsFunc(roleOIDs, func(oid catalog.OID) bool {
			return kept.EnforcesPolicies(catalog.Access{RoleOID: oid}, table)
		})
	}) {
		return nil
	}
	for _, object := range objects {
		if oid := object.GetHeader().OID; kept.HasSameRecord(latest, oid) {
			continue
		} else if err := r.meter.Step(kept.GetRecordSize(oid)); err != nil {
			return err
		} else if !kept.HasSameCode(latest, object) {
			return newAccessRuleError("definition", object)
		}
	}
	return r.compareRoles(kept, latest, roleOIDs)
}

// membershipComparison identifies one repetition of catalogReads.membershipTests, which only grows within a transaction.
type membershipComparison struct {
	kept, latest *catalog.Catalog
	testCount    int
}

// compareRoles returns 40001 if latest lacks the name of the login or of one of roleOIDs, or a membership that an access rule may have tested.
func (r *Runner) compareRoles(kept, latest *catalog.Catalog, roleOIDs []catalog.OID) error {
	for _, oid := range slices.Concat(roleOIDs, []catalog.OID{r.Session.GetLoginRole()}) {
		if old, current := kept.GetRole(oid), latest.GetRole(oid); old != nil && current != nil && old.Name != current.Name {
			return newAccessRuleError("name", old)
		}
	}
	tests := r.catalogReads.membershipTests
	comparison := membershipComparison{kept: kept, latest: latest, testCount: len(tests)}
	if len(tests) == 0 || comparison == r.catalogReads.passedComparison || !slices.ContainsFunc(kept.ListRoles(), func(role *catalog.Role) bool {
		return !kept.HasSameRecord(latest, role.OID) && kept.MayReduceAccess(latest, role.OID)
	}) {
		tests = nil // Each test lists all roles of its member several times.
	}
	for _, test := range tests {
		if role := kept.GetRole(test.ObjectOID); role == nil {
			continue
		} else if err := r.meter.Step(stepsPerAccessComparison); err != nil {
			return err
		} else if kept.LosesMembershipIn(latest, test.RoleOID, role) {
			return newAccessRuleError("membership", role)
		}
	}
	r.catalogReads.passedComparison = comparison
	for _, oid := range r.Verifier.usedRoleOIDs {
		// A rule can also read pg_auth_members, or call a function such as has_table_privilege.
		if role := kept.GetRole(oid); role != nil && slices.Contains(r.catalogReads.oids, wholeCatalog) && kept.LosesMembership(latest, oid) {
			return newAccessRuleError("membership", role)
		}
	}
	return nil
}

func newAccessRuleError(property string, object catalog.Object) error {
	return sqlstate.Errorf(sqlstate.SerializationFailure, `the %s of "%s" has changed since this transaction's first query`, property, object.GetHeader().Name).
		WithHint("The transaction might succeed if retried.")
}

// compareObjectAccess is compareAccess for one role, and one object with its schema.
func compareObjectAccess(kept, latest *catalog.Catalog, roleOID catalog.OID, object catalog.Object) error {
	const revocationDetail = "A privilege has been revoked since this transaction's first query."
	if parent := kept.GetSchema(object.GetHeader().SchemaOID); parent != nil && kept.LosesReadPrivilege(latest, roleOID, parent) {
		return catalog.NewPermissionError(parent).WithDetail(revocationDetail)
	} else if kept.LosesReadPrivilege(latest, roleOID, object) {
		return catalog.NewPermissionError(object).WithDetail(revocationDetail)
	} else if table, isTable := object.(*catalog.Table); isTable && kept.MayLoseRows(latest, roleOID, table) {
		return newAccessRuleError("row security", table)
	}
	return nil
}

const stepsPerAccessComparison = 32

func usesOwnerAccess(object catalog.Object) bool {
	function, isFunction := object.(*catalog.Function)
	table, isTable := object.(*catalog.Table)
	return isFunction && function.SecurityDefiner || isTable && table.Primary == nil && table.Query != ""
}
