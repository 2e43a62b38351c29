package sqltest

import (
	"fmt"
	"testing"
)

// BenchmarkRoutineLoop measures one iteration with a condition and, every other time, an assignment.
func BenchmarkRoutineLoop(b *testing.B) {
	connection := Connect(b, StartNode(b).CreateDatabase("app"))
	b.ResetTimer()
	connection.Run(fmt.Sprintf(`DO $$ DECLARE total bigint := 0; BEGIN
		FOR i IN 1..%d LOOP IF i %% 2 = 0 THEN total := total + i; END IF; END LOOP; END $$`, b.N))
}
