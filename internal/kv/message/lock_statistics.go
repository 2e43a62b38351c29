package message

// LockStatistics is what a lock table has learned about its database. It is stored for the next leader.
type LockStatistics struct {
	BlockCount       int
	ContendedIndexes IndexSet
	Shapes           []ShapeStatistics
	Limit            ConcurrencyLimit
}

func codeLockStatistics(c *coder, statistics *LockStatistics) {
	codeInteger(c, 1, &statistics.BlockCount)
	codeInteger(c, 3, &statistics.ContendedIndexes)
	codeRecords(c, 4, &statistics.Shapes, codeShapeStatistics)
	codeRecord(c, 5, &statistics.Limit, codeConcurrencyLimit)
}

// ConcurrencyLimit is the state of the limit on a database's concurrent blocks.
type ConcurrencyLimit struct {
	// Credit is proportional to the number of slots beyond the first.
	Credit int
	// OverlapCount is the number of pairs of blocks that have held slots together.
	OverlapCount int
	// DecreaseCount is the number of failures that have lowered the limit.
	DecreaseCount int
}

func codeConcurrencyLimit(c *coder, limit *ConcurrencyLimit) {
	codeInteger(c, 1, &limit.Credit)
	codeInteger(c, 2, &limit.OverlapCount)
	codeInteger(c, 3, &limit.DecreaseCount)
}

// ShapeStatistics describes the statements with one text, and the class of blocks that start with them.
type ShapeStatistics struct {
	// ID is LockOrigin.Shape.
	ID uint32
	// PrecedesWrite counts whether the block wrote into what the statement read, and Writes whether the class wrote.
	PrecedesWrite, Writes Prediction
	// BlindCommitCount counts the commits without a visible read. It is -1 after any other commit, or a failure.
	BlindCommitCount int
	// SafeCommitCount counts all commits. It is -1 once the class has been in a deadlock that has failed a block.
	SafeCommitCount int
	// SerialBlockCount is the number of blocks that the class must still run one at a time. It is zero before clusterconfig.SerialAdmissionVersion.
	SerialBlockCount int
}

func codeShapeStatistics(c *coder, shape *ShapeStatistics) {
	codeInteger(c, 1, &shape.ID)
	codeRecord(c, 2, &shape.PrecedesWrite, codePrediction)
	codeRecord(c, 3, &shape.Writes, codePrediction)
	// Release 808e25a9 stores other fields under the tags 4, 5, 7, 8 and 9.
	codeInteger(c, 6, &shape.BlindCommitCount)
	codeInteger(c, 10, &shape.SafeCommitCount)
	codeInteger(c, 11, &shape.SerialBlockCount)
}

// Prediction holds while RemainingCount is positive. Each execution lowers that, and each confirmation raises it.
type Prediction struct {
	RemainingCount int
	IsConfirmed    bool
}

func codePrediction(c *coder, prediction *Prediction) {
	codeInteger(c, 1, &prediction.RemainingCount)
	codeBool(c, 2, &prediction.IsConfirmed)
}
