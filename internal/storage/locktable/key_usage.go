package locktable

import (
	"bytes"
	"slices"

	"github.com/baltra/baltradb/internal/kv/message"
)

// An escalated row lock or a bulk write stands for keys that only its coordinator knows. Home names the contested keys in its reply
// to a heartbeat, and the next heartbeat tells which of them PostgreSQL would have locked. That decides only how a wait ends.

// maxContestedKeyCount bounds the result of ListContestedKeys.
const maxContestedKeyCount = 64

func (l *lock) standsForKeys() bool {
	return l.IsBulkWrite() || l.Mode == message.ModeRow && !l.Span.IsPoint()
}

// ListContestedKeys returns requested locks of single keys that lie in a span of holder, which may be nil. The result aliases
// the table's immutable bytes.
func (t *Table) ListContestedKeys(holder *Owner) (contested []message.Lock) {
	if holder == nil || len(t.waiters) == 0 {
		return nil
	}
	for _, held := range t.index.spans {
		if held.owner != holder || !held.isGranted || !held.standsForKeys() {
			continue
		}
		t.visitOverlapping(held.Span, func(other *lock) bool {
			isListed := func(listed message.Lock) bool { return bytes.Equal(listed.Span.Start, other.Span.Start) }
			if !other.isGranted && other.Span.IsPoint() && len(contested) < maxContestedKeyCount && !slices.ContainsFunc(contested, isListed) {
				contested = append(contested, message.Lock{Span: other.Span})
			}
			return len(contested) < maxContestedKeyCount
		})
	}
	return contested
}

// SetKeyUsages applies message.Heartbeat.KeyUsages.
func (o *Owner) SetKeyUsages(usages []message.KeyUsage) {
	o.isKeyUsed = nil
	for _, usage := range usages {
		if o.isKeyUsed == nil {
			o.isKeyUsed = map[string]bool{}
		}
		o.isKeyUsed[string(usage.Key)] = usage.IsUsed
	}
}

// refineByKeyUsage returns reason, the conflict of requested with held, as it would be if held had not been escalated.
func refineByKeyUsage(reason conflict, requested, held *lock) conflict {
	isUsed, isKnown := held.owner.isKeyUsed[string(requested.Span.Start)]
	switch {
	case !isKnown || reason < serializationConflict || requested.Mode.IsRead() || !requested.Span.IsPoint() || !held.standsForKeys():
		return reason
	case isUsed:
		return explicitConflict
	default:
		return serializationConflict
	}
}
