package locktable

import (
	"bytes"
	"slices"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv/fields"
	"github.com/baltra/baltradb/internal/kv/message"
)

// conflict is the reason for which two overlapping locks of different owners exclude each other. A higher one is
// harder to override.
type conflict uint8

const (
	noConflict conflict = iota
	// predictedConflict only prevents a likely deadlock.
	predictedConflict
	// serializationConflict is a wait that PostgreSQL at READ COMMITTED would not have.
	serializationConflict
	// explicitConflict is a wait that PostgreSQL has too.
	explicitConflict
)

// advisorySpan is exempt from a lock on the whole database, whose holder must still renew its advisory locks. Every commit
// validates its use of those records.
var advisorySpan = keys.MakeIndexSpan(keys.AdvisoryLockIndexID)

// getConflict returns the conflict between two overlapping locks.
func getConflict(left, right *lock) conflict {
	if left.Span.IsWithin(advisorySpan) != right.Span.IsWithin(advisorySpan) {
		return noConflict
	}
	reason := getModeConflict(left, right)
	if reason == explicitConflict && (left.isImprecise() || right.isImprecise()) {
		return serializationConflict
	}
	return reason
}

// isImprecise reports whether PostgreSQL would hold no such lock, or only one that excludes much less. An escalated row
// lock is not, because it may stand for the lock of any existing row.
func (l *lock) isImprecise() bool {
	return l.isUnused || !l.Span.IsPoint() && l.Mode != message.ModeRow && keys.CatalogSpan.Contains(l.Span.Start)
}

// standsForExplicitConflict reports whether a serializationConflict precedes, or takes the place of, a wait that PostgreSQL has.
func (t *Table) standsForExplicitConflict(requested, blocking *lock) bool {
	waiter := &requested.owner.locker
	if waiter.PrecedesRowLock && requested.Mode.IsRead() && blocking.Mode.IsWrite() && blocking.Span.IsPoint() && !blocking.isUnused &&
		(blocking.isTentative() || len(blocking.Before) > 0 && requested.predicate.Changes(blocking.Before, nil)) {
		return true
	} else if t.changesSharedKey(requested, blocking.owner) {
		return true
	}
	// A block that has only read passes DDL at its snapshot.
	return t.hasImpliedConflict(requested, blocking) || !waiter.IsOptional && t.hasImpliedConflict(blocking, requested)
}

// changesSharedKey reports whether write is known to change a unique column of a row that holder has locked FOR KEY SHARE.
func (t *Table) changesSharedKey(write *lock, holder *Owner) bool {
	if !write.Mode.IsWrite() || !write.Span.IsPoint() || bytes.Equal(write.Before, fields.UnknownRow) || bytes.Equal(write.After, fields.UnknownRow) {
		return false
	}
	points, _ := t.index.points.Get(string(write.Span.Start))
	return slices.ContainsFunc(points, func(held *lock) bool {
		return held.owner == holder && held.Mode == message.ModeKeyShare && held.predicate != nil && held.predicate.Changes(write.Before, write.After)
	})
}

// hasImpliedConflict reports whether record, which conflicts with share, stands for a table lock of PostgreSQL that
// conflicts with the owner of share.
func (t *Table) hasImpliedConflict(record, share *lock) bool {
	switch {
	case record.ImpliedMode == message.ModeExcludeAll && share.Span.IsPoint():
		return true
	case record.ImpliedIndexID == 0:
		return false
	}
	implied := lock{Lock: message.Lock{Span: keys.MakeIndexSpan(record.ImpliedIndexID), Mode: record.ImpliedMode}}
	isConflict := func(other *lock) bool {
		t.comparisonCount++
		return areOverlapping(implied.Span, other.Span) && getConflict(&implied, other) == explicitConflict
	}
	owner := share.owner
	return slices.ContainsFunc(owner.locks, isConflict) || owner.request != nil && slices.ContainsFunc(owner.request.locks, isConflict)
}

// tableConflicts is PostgreSQL's conflict table. Its rows and columns are the modes from message.ModeTableAccessShare on.
var tableConflicts = [...]string{
	".......X",
	"......XX",
	"....XXXX",
	"...XXXXX",
	"..XX.XXX",
	"..XXXXXX",
	".XXXXXXX",
	"XXXXXXXX",
}

// getTableModeIndex returns the index in tableConflicts of the table lock that a lock in mode implies.
func getTableModeIndex(mode message.LockMode) int {
	switch {
	case mode.IsRead() || mode == message.ModeAccess:
		mode = message.ModeTableAccessShare
	case mode <= message.ModeRow:
		mode = message.ModeTableRowShare
	case mode.IsWrite():
		mode = message.ModeTableRowExclusive
	case mode == message.ModeExcludeWriters:
		mode = message.ModeTableShareRowExclusive
	}
	return int(mode - message.ModeTableAccessShare)
}

func getModeConflict(left, right *lock) conflict {
	if left.Mode > right.Mode {
		left, right = right, left
	}
	var isConflict bool
	reason := explicitConflict
	switch {
	case right.Mode == message.ModeAccess && left.ImpliedMode == message.ModeExcludeAll:
		isConflict = true
	case right.Mode.IsWrite():
		return getWriteConflict(left, right)
	case right.Mode == message.ModeUpdate:
		isConflict, reason = left.Mode == message.ModeUpdate && left.predicate.HasSameFilter(right.predicate), predictedConflict
	case right.Mode < message.ModeRow, right.Mode == message.ModeAdmission:
	case left.Mode == message.ModeUpdate && right.Mode.ExcludesRowWriters() && right.Mode != message.ModeExcludeAll:
		isConflict, reason = left.Span.IsPoint() || right.Mode != message.ModeRow, predictedConflict
	case right.Mode == message.ModeRow:
		isConflict = left.Mode >= message.ModeRowShare || left.Mode == message.ModeKeyShare && right.ExcludesKeyShare
	default:
		isConflict = tableConflicts[getTableModeIndex(left.Mode)][getTableModeIndex(right.Mode)] == 'X' ||
			left.Mode == message.ModeRow && right.Mode == message.ModeExcludeWriters
	}
	if !isConflict {
		return noConflict
	}
	return reason
}

func getWriteConflict(other, write *lock) conflict {
	switch {
	case other.Mode.IsRead() && !other.predicate.Changes(write.Before, write.After),
		(other.Mode == message.ModeExists || other.Mode == message.ModeKeyShare) && len(write.After) > 0, other.Mode == message.ModeCommit:
		return noConflict
	case other.Mode == message.ModeRow && len(write.Before) > 0 && write.Span.IsPoint():
		return explicitConflict
	case other.Mode.IsRead() || !other.Span.IsPoint() || !write.Span.IsPoint():
		return serializationConflict
	default:
		return explicitConflict
	}
}

func areOverlapping(left, right keys.Span) bool {
	switch {
	case left.IsPoint() && right.IsPoint():
		return bytes.Equal(left.Start, right.Start)
	case left.IsPoint():
		return right.Contains(left.Start)
	case right.IsPoint():
		return left.Contains(right.Start)
	default:
		return left.Overlaps(right)
	}
}

// covers reports whether a granted lock excludes everything that an overlapping request of its owner would, for at
// least as long.
func (l *lock) covers(requested *lock) bool {
	if !l.isGranted || l.Span.IsPoint() && !requested.Span.IsPoint() || !l.Span.IsPoint() && !requested.Span.IsWithin(l.Span) {
		return false
	}
	switch {
	case requested.Mode.IsRead() && l.Mode.IsRead():
		return l.Mode >= requested.Mode && (l.Predicate == nil || bytes.Equal(l.Predicate, requested.Predicate))
	case requested.Mode.IsRead():
		return l.Mode.ExcludesRowWriters()
	case l.Position > requested.Position || requested.ExcludesKeyShare && l.Mode == message.ModeRow && !l.ExcludesKeyShare:
		return false
	case requested.Mode == message.ModeRow || requested.Mode == message.ModeRowShare:
		return l.Mode == requested.Mode || l.Mode == message.ModeRow || l.Mode == message.ModeExcludeAll
	case !requested.Mode.IsWrite():
		return l.Mode == requested.Mode
	case l.Span.IsPoint():
		return l.Mode == requested.Mode && bytes.Equal(l.Before, requested.Before) && bytes.Equal(l.After, requested.After)
	default:
		return l.Mode == message.ModeExcludeAll || l.Mode == requested.Mode && (len(l.After) == 0 || len(requested.After) > 0)
	}
}
