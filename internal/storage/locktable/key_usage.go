package locktable

import (
	"bytes"

	"github.com/baltra/baltradb/internal/kv/message"
)

// An escalated row lock or a bulk write stands for keys that only its coordinator knows. Home names the contested keys in its reply
// to a heartbeat, and the next heartbeat tells which of them PostgreSQL would have locked. That decides only how a wait ends.

// maxContestedSize bounds the bytes of the keys in one result of ListContestedKeys.
const maxContestedSize = 16 << 10

func (l *lock) standsForKeys() bool {
	return l.IsBulkWrite() || l.Mode == message.ModeRow && !l.Span.IsPoint()
}

// ListContestedKeys returns requested locks of single keys that lie in a span of holder, and whose usage it has yet to
// report. holder may be nil. The result aliases the table's immutable bytes.
func (t *Table) ListContestedKeys(holder *Owner) (contested []message.Lock) {
	if holder == nil || len(t.waiters) == 0 {
		return nil
	}
	size := 0
	for _, held := range t.index.spans {
		if held.owner != holder || !held.isGranted || !held.standsForKeys() {
			continue
		}
		t.visitOverlapping(held.Span, func(other *lock) bool {
			isListed := len(contested) > 0 && bytes.Equal(contested[len(contested)-1].Span.Start, other.Span.Start)
			if !isListed && !other.isGranted && other.Span.IsPoint() && other.usageReporter != holder.arrival && size < maxContestedSize {
				contested, size = append(contested, message.Lock{Span: other.Span}), size+len(other.Span.Start)
			}
			return size < maxContestedSize
		})
	}
	return contested
}

// SetKeyUsages applies message.Heartbeat.KeyUsages to the waiting requests. If holder uses a key later, such a request
// would have preceded it in PostgreSQL.
func (t *Table) SetKeyUsages(holder *Owner, usages []message.KeyUsage) {
	for _, usage := range usages {
		points, _ := t.index.points.Get(string(usage.Key))
		for _, requested := range points {
			requested.usageReporter, requested.isKeyUsed = holder.arrival, usage.IsUsed
		}
	}
}

// refineByKeyUsage returns reason, the conflict of requested with held, as it would be if held had not been escalated.
func refineByKeyUsage(reason conflict, requested, held *lock) conflict {
	switch {
	case requested.usageReporter != held.owner.arrival || reason < serializationConflict || requested.Mode.IsRead() || !requested.Span.IsPoint() || !held.standsForKeys():
		return reason
	case requested.isKeyUsed:
		return explicitConflict
	default:
		return serializationConflict
	}
}
