package pgcatalog

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/sql/activity"
	"github.com/baltra/baltradb/internal/sql/builtins"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/exec"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

var errNoMonitor = sqlstate.Unsupportedf("observing sessions outside a session")

func getActivity(environment *exec.Environment) (*activity.Snapshot, error) {
	if monitor, ok := environment.Session.(activity.Monitor); ok {
		return monitor.GetActivity()
	}
	return nil, errNoMonitor
}

func convertTime(instant time.Time) any {
	if instant.IsZero() {
		return nil
	}
	return types.TimestampFromTime(instant)
}

func (s *scan) listSessions() {
	var snapshot *activity.Snapshot
	if snapshot, s.err = getActivity(s.Environment); s.err != nil {
		return
	}
	awaitedTypes := map[int32]string{}
	for _, lock := range snapshot.Locks {
		if !lock.IsGranted {
			awaitedTypes[int32(lock.SessionID)] = getLockType(lock)
		}
	}
	for _, session := range snapshot.Sessions {
		added := s.add("datid", databaseOID, "datname", s.Session.GetDatabaseName(), "pid", int(session.ProcessID),
			"usesysid", session.RoleOID, "usename", s.getRoleName(session.RoleOID), "application_name", session.ApplicationName)
		if !s.Catalog.IsMember(s.Access.RoleOID, session.RoleOID, catalog.OptionInherit) {
			added.set("query", "<insufficient privilege>")
			continue
		}
		added.set("backend_start", convertTime(session.StartTime), "xact_start", convertTime(session.TransactionTime),
			"query_start", convertTime(session.QueryTime), "state_change", convertTime(session.StateChangeTime),
			"state", string(session.State), "query", session.Query, "backend_type", "client backend")
		if client, err := netip.ParseAddrPort(session.ClientAddress); err == nil {
			added.set("client_addr", builtins.MakeClientAddress(client), "client_port", int(client.Port()))
		}
		switch {
		case session.State != activity.Active:
			added.set("wait_event_type", "Client", "wait_event", "ClientRead")
		case session.FindAwaited() != nil:
			added.set("wait_event_type", "Lock", "wait_event", "advisory")
		case awaitedTypes[session.ProcessID] != "":
			added.set("wait_event_type", "Lock", "wait_event", awaitedTypes[session.ProcessID])
		}
	}
}

func getLockType(lock kv.LockInfo) string {
	if lock.Span.IsPoint() {
		return "tuple"
	}
	return "relation"
}

// lockModeNames gives each mode of kv.LockInfo the name of PostgreSQL's most similar one, unless it has such a name.
var lockModeNames = map[string]string{
	"Shared": "ShareLock", "Update": "ShareUpdateExclusiveLock", "Exists": "RowShareLock", "RowShare": "ShareLock", "Row": "ExclusiveLock",
	"Write": "RowExclusiveLock", "Commit": "RowExclusiveLock", "ExcludeWriters": "ExclusiveLock", "ExcludeAll": "AccessExclusiveLock",
	"KeyShare": "RowShareLock", "Access": "AccessShareLock", "Admission": "ExclusiveLock",
}

func (s *scan) listLocks() {
	var snapshot *activity.Snapshot
	if snapshot, s.err = getActivity(s.Environment); s.err != nil {
		return
	}
	const maxIndexIDSize = 5
	tableOIDs := map[string]catalog.OID{}
	for table := range catalog.IterateObjects[*catalog.Table](s.Catalog) {
		for _, index := range table.ListStoredIndexes() {
			for _, id := range index.ListIDs() {
				tableOIDs[string(keys.MakeIndexSpan(id).Start)] = table.OID
			}
		}
	}
	// One row stands for all of a session's locks of one mode in one table.
	isListed := map[[5]any]bool{}
	for _, lock := range snapshot.Locks {
		// The locks of the catalog, and the database's mutex, belong to no table.
		lockType, relation := "object", any(nil)
		for size := 1; size <= min(len(lock.Span.Start), maxIndexIDSize) && relation == nil; size++ {
			if oid, isFound := tableOIDs[string(lock.Span.Start[:size])]; isFound {
				lockType, relation = getLockType(lock), oid
			}
		}
		mode := cmp.Or(lockModeNames[lock.Mode], lock.Mode)
		if kind := [5]any{lock.SessionID, lockType, relation, mode, lock.IsGranted}; !isListed[kind] {
			isListed[kind] = true
			s.add("locktype", lockType, "database", databaseOID, "relation", relation, "pid", int(lock.SessionID), "mode", mode,
				"granted", lock.IsGranted, "fastpath", false)
		}
	}
	for _, session := range snapshot.Sessions {
		for _, lock := range session.AdvisoryLocks {
			s.add("locktype", "advisory", "database", databaseOID, "classid", catalog.OID(lock.Key>>32), "objid", catalog.OID(lock.Key),
				"objsubid", choose(lock.IsPair, 2, 1), "pid", int(session.ProcessID),
				"mode", choose(lock.IsShared, "ShareLock", "ExclusiveLock"), "granted", lock.IsGranted, "fastpath", false)
		}
	}
}

func (r *registry) defineActivityFunctions() {
	r.define("pg_blocking_pids", types.Int4.GetArrayType(), listBlockers, types.Int4).Volatility = builtins.Volatile
	r.define("pg_cancel_backend", types.Bool, signalSession(false), types.Int4).Volatility = builtins.Volatile
	r.define("pg_terminate_backend", types.Bool, signalSession(true), types.Int4).Volatility = builtins.Volatile
	// The second argument limits a wait for the session's end, which always takes less than a second here.
	r.define("pg_terminate_backend", types.Bool, signalSession(true), types.Int4, types.Int8).Volatility = builtins.Volatile
	// Each statement takes its own snapshot.
	r.define("pg_stat_clear_snapshot", types.Void, returnConstant(types.VoidValue)).Volatility = builtins.Volatile
}

func listBlockers(c call) (any, error) {
	snapshot, err := getActivity(c.Environment)
	if err != nil {
		return nil, err
	}
	blockerIDs := []types.Datum{}
	for _, processID := range snapshot.ListBlockers(int32(c.args[0].GetInt())) {
		blockerIDs = append(blockerIDs, types.NewInt(int64(processID)))
	}
	return types.NewArray(blockerIDs), c.Meter.Step(len(snapshot.Sessions) + len(snapshot.Locks))
}

// checkCanSignal lets the database's owner signal every session, as if it had the role pg_signal_backend.
func checkCanSignal(c call, processID int32) error {
	if c.Access.RoleOID == userRoleOID {
		return nil
	}
	snapshot, err := getActivity(c.Environment)
	if err == nil && !slices.ContainsFunc(snapshot.Sessions, func(session activity.Session) bool {
		return session.ProcessID == processID && c.Catalog.IsMember(c.Access.RoleOID, session.RoleOID, catalog.OptionInherit)
	}) {
		return sqlstate.Errorf(sqlstate.InsufficientPrivilege, "permission denied to signal process %d", processID)
	}
	return err
}

func signalSession(isTermination bool) implementation {
	return func(c call) (any, error) {
		monitor, ok := c.Session.(activity.Monitor)
		if !ok {
			return nil, errNoMonitor
		}
		if err := checkCanSignal(c, int32(c.args[0].GetInt())); err != nil {
			return nil, err
		}
		return monitor.SignalSession(int32(c.args[0].GetInt()), isTermination)
	}
}
