package replica

import "github.com/baltra/baltradb/internal/workerpool"

// newPoolExecutor returns the default of Config.Execute.
func newPoolExecutor(closed <-chan struct{}) func(TaskKind, func()) {
	pool := workerpool.New(closed)
	return func(_ TaskKind, task func()) { pool.StartTask(task) }
}

func (s *Store) executeShortTask(task func()) {
	if s.config.TryRunAfterHandlers == nil || !s.config.TryRunAfterHandlers(task) {
		s.config.Execute(LoopTask, task)
	}
}
