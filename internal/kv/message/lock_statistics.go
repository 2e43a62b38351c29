package message

// LockStatistics is what a lock table has learned about its database. It is stored for the next leader.
type LockStatistics struct {
	BlockCount       int
	ContendedIndexes IndexSet
	Shapes           []ShapeStatistics
}

func codeLockStatistics(c *coder, statistics *LockStatistics) {
	codeInteger(c, 1, &statistics.BlockCount)
	codeInteger(c, 3, &statistics.ContendedIndexes)
	codeRecords(c, 4, &statistics.Shapes, codeShapeStatistics)
}

// ShapeStatistics describes the statements with one text, and the class of blocks that start with them.
type ShapeStatistics struct {
	// ID is LockOrigin.Shape.
	ID uint32
	// PrecedesWrite counts whether the block wrote into what the statement read, and Writes whether the class wrote.
	PrecedesWrite, Writes Prediction
	// SafeCount is the number of consecutive queued blocks without an unsafe pair.
	SafeCount, RequiredSafeCount int
	// BlindCommitCount counts the commits without a visible read. It is -1 after any other commit, or a failure.
	BlindCommitCount int
	// Footprint covers the BlockCount blocks of the class that have ended.
	Footprint  Footprint
	BlockCount int
}

func codeShapeStatistics(c *coder, shape *ShapeStatistics) {
	codeInteger(c, 1, &shape.ID)
	codeRecord(c, 2, &shape.PrecedesWrite, codePrediction)
	codeRecord(c, 3, &shape.Writes, codePrediction)
	codeInteger(c, 4, &shape.SafeCount)
	codeInteger(c, 5, &shape.RequiredSafeCount)
	codeInteger(c, 6, &shape.BlindCommitCount)
	codeInteger(c, 7, &shape.Footprint.Used)
	codeInteger(c, 8, &shape.Footprint.Written)
	codeInteger(c, 9, &shape.BlockCount)
}

// Prediction holds until RemainingCount executions have not confirmed it.
type Prediction struct {
	RemainingCount int
	IsConfirmed    bool
}

func codePrediction(c *coder, prediction *Prediction) {
	codeInteger(c, 1, &prediction.RemainingCount)
	codeBool(c, 2, &prediction.IsConfirmed)
}

// Footprint has the indexes in which transactions have held locks. Written is a subset of Used.
type Footprint struct{ Used, Written IndexSet }

// ConflictsWith reports whether either footprint writes an index that the other uses.
func (f Footprint) ConflictsWith(other Footprint) bool {
	return f.Written&other.Used != 0 || other.Written&f.Used != 0
}
