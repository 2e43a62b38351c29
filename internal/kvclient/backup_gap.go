package kvclient

import (
	"context"

	"github.com/baltra/baltradb/internal/kv/message"
)

// MarkGap sends message.MarkBackupGap.
func (l ChangeLog) MarkGap(ctx context.Context) error {
	_, err := l.callHome(ctx, &message.MarkBackupGap{})
	return err
}
