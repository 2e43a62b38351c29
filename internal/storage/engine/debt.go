package engine

// MeasureCompactionDebt returns the disk space that the running and due compactions may need beside their inputs. Pebble's
// estimate also has the work that is not due, which an idle engine never does, and counts a byte once per level.
func (e *Engine) MeasureCompactionDebt() int64 {
	metrics := e.DB.Metrics()
	if metrics.Compact.NumInProgress == 0 {
		return 0
	}
	return min(int64(metrics.Compact.EstimatedDebt), metrics.Total().TablesSize)
}
