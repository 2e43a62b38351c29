package portal

import (
	"cmp"
	"slices"
	"strings"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/sqlstate"
)

const (
	maxPortalCount            = 1000
	maxPreparedStatementCount = 10_000
	preparedStatementOverhead = 256
	// maxUnreservedSize is the size up to which the unnamed prepared statement is not charged.
	maxUnreservedSize = 16 << 10
)

// Serial orders the creations of prepared statements and portals, so that a rollback can find the later ones.
type Serial uint64

// Registry holds a session's prepared statements and portals by name. The empty name is the unnamed one.
type Registry struct {
	account         *admission.MemoryAccount
	prepared        map[string]*Prepared
	portals         map[string]*Portal
	unnamedPrepared *Prepared
	unnamedPortal   *Portal
	reusedPortal    Portal
	serial          Serial
	// closed holds the statements up to keptSerial that have been closed since KeepClosedPrepared.
	closed     []closedPrepared
	keptSerial Serial
	// mayHaveUnstarted is set if a portal has been bound since TakeUnstarted.
	mayHaveUnstarted bool
}

// closedPrepared is a statement that is still charged, because its removal may be undone.
type closedPrepared struct {
	name     string
	prepared *Prepared
	closedAt Serial
}

// MakeRegistry returns an empty registry that charges its memory to account.
func MakeRegistry(account *admission.MemoryAccount) Registry { return Registry{account: account} }

// GetSerial returns the serial of the last creation.
func (r *Registry) GetSerial() Serial { return r.serial }

// AddPrepared registers a prepared statement under a free name.
func (r *Registry) AddPrepared(name string, created *Prepared) error {
	r.serial++
	created.serial, created.IsNamed = r.serial, name != ""
	if len(r.prepared) >= maxPreparedStatementCount && created.IsNamed {
		return sqlstate.Errorf(sqlstate.ProgramLimitExceeded,
			"a session can have at most %d prepared statements", maxPreparedStatementCount).MarkRestriction()
	}
	size := int64(preparedStatementOverhead + len(name) + len(created.Text) + len(created.Signature))
	if created.IsNamed || size > maxUnreservedSize {
		if err := r.account.Reserve(size); err != nil {
			return err
		}
		created.reservedSize = size
	}
	r.setPrepared(name, created)
	return nil
}

func (r *Registry) setPrepared(name string, prepared *Prepared) {
	if name == "" {
		r.unnamedPrepared = prepared
		return
	}
	if r.prepared == nil {
		r.prepared = map[string]*Prepared{}
	}
	r.prepared[strings.Clone(name)] = prepared
}

// GetPrepared returns a prepared statement, or nil.
func (r *Registry) GetPrepared(name string) *Prepared {
	if name == "" {
		return r.unnamedPrepared
	}
	return r.prepared[name]
}

// FindPrepared is GetPrepared with an error for a missing statement.
func (r *Registry) FindPrepared(name string) (*Prepared, error) {
	if found := r.GetPrepared(name); found != nil {
		return found, nil
	} else if name == "" {
		return nil, sqlstate.Errorf(sqlstate.InvalidSQLStatementName, "unnamed prepared statement does not exist")
	}
	return nil, sqlstate.Errorf(sqlstate.InvalidSQLStatementName, `prepared statement "%s" does not exist`, name)
}

// ClosePrepared removes a prepared statement, if it exists.
func (r *Registry) ClosePrepared(name string) {
	closed := r.GetPrepared(name)
	if name == "" {
		r.unnamedPrepared = nil
	} else {
		delete(r.prepared, name)
	}
	if closed != nil && closed.serial <= r.keptSerial {
		r.serial++
		r.closed = append(r.closed, closedPrepared{strings.Clone(name), closed, r.serial})
	} else if closed != nil {
		r.releasePrepared(closed)
	}
}

func (r *Registry) releasePrepared(closed *Prepared) {
	if closed.reservedSize > 0 {
		r.account.Release(closed.reservedSize)
	}
}

// KeepClosedPrepared lets RestorePrepared return to the current serial, until ReleaseClosedPrepared.
func (r *Registry) KeepClosedPrepared() { r.keptSerial = r.serial }

// ReleaseClosedPrepared makes the removals of prepared statements final.
func (r *Registry) ReleaseClosedPrepared() {
	for _, entry := range r.closed {
		r.releasePrepared(entry.prepared)
	}
	r.closed, r.keptSerial = nil, 0
}

// RestorePrepared undoes the creations and removals of prepared statements after serial.
func (r *Registry) RestorePrepared(serial Serial) {
	r.keptSerial = 0
	r.DiscardPrepared(serial)
	if r.unnamedPrepared != nil && r.unnamedPrepared.serial > serial {
		r.ClosePrepared("")
	}
	r.closed = slices.DeleteFunc(r.closed, func(entry closedPrepared) bool {
		existed := entry.prepared.serial <= serial && serial < entry.closedAt
		if existed {
			r.setPrepared(entry.name, entry.prepared)
		}
		return existed
	})
}

// DiscardPrepared removes the named statements that were created after serial.
func (r *Registry) DiscardPrepared(serial Serial) {
	for name, candidate := range r.prepared {
		if candidate.serial > serial {
			r.ClosePrepared(name)
		}
	}
}

// AllocatePortal returns a portal that has not started, and closes the unnamed one if name is empty. An unnamed portal
// reuses the registry's memory if canReuse is set, which states that nothing refers to an earlier one.
func (r *Registry) AllocatePortal(name string, bound Binding, canReuse bool) *Portal {
	if name == "" {
		r.ClosePortal("")
	}
	if name != "" || !canReuse {
		return &Portal{Binding: bound}
	}
	r.reusedPortal.Rewind()
	r.reusedPortal = Portal{Binding: bound}
	return &r.reusedPortal
}

// ReleaseReusedPortal keeps an idle session from retaining its last statement's arguments.
func (r *Registry) ReleaseReusedPortal() {
	if r.unnamedPortal == nil {
		r.reusedPortal = Portal{}
	}
}

// AddPortal registers a portal.
func (r *Registry) AddPortal(name string, created *Portal) error {
	r.serial++
	created.serial, r.mayHaveUnstarted = r.serial, r.mayHaveUnstarted || !created.IsStarted
	if name == "" {
		r.unnamedPortal = created
		return nil
	}
	if r.portals[name] != nil {
		return sqlstate.Errorf(sqlstate.DuplicateCursor, `cursor "%s" already exists`, name)
	}
	if len(r.portals) >= maxPortalCount {
		return sqlstate.Errorf(sqlstate.ProgramLimitExceeded, "a session can have at most %d cursors", maxPortalCount).MarkRestriction()
	}
	planSize := int64(created.GetPlanSize())
	size := planSize + int64(len(name)+created.GetMemorySize()+created.Statement.GetMemorySize())
	if err := r.account.Reserve(size); err != nil {
		return err
	}
	created.reservedSize, created.planSize = size, planSize
	if r.portals == nil {
		r.portals = map[string]*Portal{}
	}
	r.portals[strings.Clone(name)] = created
	return nil
}

// ChargePlan follows the planning of p. It does nothing unless p is a registered, named portal.
func (r *Registry) ChargePlan(p *Portal) error {
	size := int64(p.GetPlanSize()) - p.planSize
	if p.reservedSize == 0 || size <= 0 {
		return nil
	}
	err := r.account.Reserve(size)
	if err == nil {
		p.reservedSize, p.planSize = p.reservedSize+size, p.planSize+size
	}
	return err
}

// GetUnnamedPortalSize returns the bytes that the unnamed portals retain, which the registry does not charge.
func (r *Registry) GetUnnamedPortalSize() (size int) {
	for index, p := range [...]*Portal{&r.reusedPortal, r.unnamedPortal} {
		if p != nil && p.Statement != nil && (index == 0 || p != &r.reusedPortal) {
			size += p.GetMemorySize() + p.Statement.GetMemorySize() + p.GetPlanSize()
		}
	}
	return size
}

// GetPortal returns a portal, or nil.
func (r *Registry) GetPortal(name string) *Portal {
	if name == "" {
		return r.unnamedPortal
	}
	return r.portals[name]
}

// FindPortal is GetPortal with an error for a missing portal.
func (r *Registry) FindPortal(name string) (*Portal, error) {
	if found := r.GetPortal(name); found != nil {
		return found, nil
	}
	return nil, sqlstate.Errorf(sqlstate.InvalidCursorName, `cursor "%s" does not exist`, name)
}

// FindBySerial returns the registered portal that has serial, or nil.
func (r *Registry) FindBySerial(serial Serial) *Portal {
	if serial == 0 {
		return nil
	} else if found := r.listPortals(func(candidate *Portal) bool { return candidate.serial == serial }); len(found) > 0 {
		return found[0]
	}
	return nil
}

// TakeUnstarted returns the portals other than excluded that have been bound to a SELECT and have not started. It returns
// none until another portal is bound.
func (r *Registry) TakeUnstarted(excluded *Portal) []*Portal {
	if !r.mayHaveUnstarted {
		return nil
	}
	r.mayHaveUnstarted = false
	return r.listPortals(func(candidate *Portal) bool {
		return candidate != excluded && !candidate.IsStarted && candidate.Statement.Command == "SELECT"
	})
}

// listPortals returns the selected portals in the order of their creation.
func (r *Registry) listPortals(isSelected func(*Portal) bool) (selected []*Portal) {
	for _, candidate := range r.portals {
		if isSelected(candidate) {
			selected = append(selected, candidate)
		}
	}
	if r.unnamedPortal != nil && isSelected(r.unnamedPortal) {
		selected = append(selected, r.unnamedPortal)
	}
	slices.SortFunc(selected, func(left, right *Portal) int { return cmp.Compare(left.serial, right.serial) })
	return selected
}

// ClosePortal removes a portal, if it exists.
func (r *Registry) ClosePortal(name string) {
	closed := r.GetPortal(name)
	if closed == nil {
		return
	}
	if name == "" {
		r.unnamedPortal = nil
	} else {
		delete(r.portals, name)
		r.account.Release(closed.reservedSize)
		closed.reservedSize = 0
	}
	closed.CloseCursor()
	closed.scroll.release()
}

func (r *Registry) closePortals(isSelected func(*Portal) bool) {
	for name, candidate := range r.portals {
		if isSelected(candidate) {
			r.ClosePortal(name)
		}
	}
	if r.unnamedPortal != nil && isSelected(r.unnamedPortal) {
		r.ClosePortal("")
	}
}

// DiscardPortals closes the portals that were created after serial.
func (r *Registry) DiscardPortals(serial Serial) {
	r.closePortals(func(candidate *Portal) bool { return candidate.serial > serial })
}

// DiscardBoundPortals closes the client's portals that were created after start, up to end.
func (r *Registry) DiscardBoundPortals(start, end Serial) {
	r.closePortals(func(candidate *Portal) bool {
		return !candidate.IsRoutineCursor && start < candidate.serial && candidate.serial <= end
	})
}

// IsRoutineCursorAfter reports whether a routine opened p after serial.
func (p *Portal) IsRoutineCursorAfter(serial Serial) bool {
	return p.IsRoutineCursor && p.serial > serial
}

// DiscardRoutineCursors closes the cursors that routines opened after serial.
func (r *Registry) DiscardRoutineCursors(serial Serial) {
	r.closePortals(func(candidate *Portal) bool { return candidate.IsRoutineCursorAfter(serial) })
}

// ListCursors returns the named portals that satisfy isSelected, oldest first.
func (r *Registry) ListCursors(isSelected func(*Portal) bool) (cursors []*Portal) {
	for _, candidate := range r.portals {
		if isSelected(candidate) {
			cursors = append(cursors, candidate)
		}
	}
	slices.SortFunc(cursors, func(a, b *Portal) int { return cmp.Compare(a.serial, b.serial) })
	return cursors
}

// ExpireRoutineCursors closes the cursors of routines at the end of a transaction, except those in loopCursors that store all their rows.
func (r *Registry) ExpireRoutineCursors(loopCursors []*Portal) {
	for _, cursor := range loopCursors {
		cursor.RoleGuard = nil
	}
	r.closePortals(func(candidate *Portal) bool {
		return candidate.IsRoutineCursor && (candidate.Cursor != nil || candidate.IsMaterializedLazily() || !slices.Contains(loopCursors, candidate))
	})
}

// DiscardTransactionPortals closes the portals that end with their transaction.
func (r *Registry) DiscardTransactionPortals() {
	r.closePortals(func(candidate *Portal) bool {
		candidate.RoleGuard = nil
		return !candidate.IsHoldable
	})
}

// Close removes everything.
func (r *Registry) Close() {
	r.ReleaseClosedPrepared()
	r.DiscardPortals(0)
	r.DiscardPrepared(0)
	r.ClosePrepared("")
}
