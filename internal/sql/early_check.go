package sql

import (
	"hash/maphash"
	"sync/atomic"

	"github.com/baltra/baltradb/internal/kv"
)

// A statement that waits for a freshness check in its middle resumes with cold caches, often on another core. So the check of a text
// that has begun with one before is sent first, and the statement then runs in one piece. A wrong prediction costs a round trip.
// See journal/request-rounds.md.

const predictedTextCount = 32

var predictionSeed = maphash.MakeSeed()

// checkPredictor holds the hashes of a database's texts whose first wait was a freshness check. It is safe for concurrent use.
type checkPredictor [predictedTextCount / 2][2]atomic.Uint32

func (p *checkPredictor) findEntry(hash uint32) *atomic.Uint32 {
	set := &p[hash%uint32(len(p))]
	for index := range set {
		if set[index].Load() == hash {
			return &set[index]
		}
	}
	return nil
}

func (p *checkPredictor) recordOutcome(hash uint32, wasCheckDue bool) {
	switch entry, set := p.findEntry(hash), &p[hash%uint32(len(p))]; {
	case entry != nil && !wasCheckDue:
		entry.Store(0)
	case entry == nil && wasCheckDue:
		set[1].Store(set[0].Swap(hash))
	}
}

// MayCheckEarly reports whether a suspended session's next statement can profit from StartEarlyCheck.
func (s *Session) MayCheckEarly() bool {
	return !s.IsInTransaction() && !s.runner.IsUrgent() && s.tenant.Storage.MayCheckEarly()
}

// GetPreparedText returns the text of a prepared statement, or the empty string.
func (s *Session) GetPreparedText(name string) string {
	if prepared := s.executor.Portals.GetPrepared(name); prepared != nil {
		return prepared.Text
	}
	return ""
}

// StartEarlyCheck follows the arrival of messages that start with a statement of text. Unless it returns nil, the check's result goes
// to SetEarlyCheck. It does not retain text.
func (s *Session) StartEarlyCheck(text string) kv.PendingCheck {
	s.inputHash = uint32(maphash.String(predictionSeed, text)) | 1<<31
	if s.tenant.checkPredictor.findEntry(s.inputHash) == nil {
		return nil
	}
	return s.tenant.Storage.StartEarlyCheck()
}

// SetEarlyCheck follows Resume. The session may get no input that has arrived after StartEarlyCheck before its next Suspend or Wait.
func (s *Session) SetEarlyCheck(version kv.Version) { s.meter.SetEarlyCheck(uint64(version)) }

func (s *Session) trainCheckPredictor() {
	if s.inputHash != 0 {
		s.tenant.checkPredictor.recordOutcome(s.inputHash, s.meter.WasEarlyCheckDue())
		s.inputHash = 0
	}
}
