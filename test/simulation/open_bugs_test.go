package simulation

import (
	"regexp"
	"strconv"
	"strings"
)

var (
	servingNodeExpression = regexp.MustCompile(`msg="storage node is serving" process=\S+ node=(\d+)`)
	waitingNodeExpression = regexp.MustCompile(`this node waits for its peers .* node=(\d+)`)
)

// isBlockedByRebootedSuccessor reports whether the log of a failed run shows the open bug of
// journal/bugs/outdated-version-confirms-rolled-back-volume.md: the newest node has rebooted while a range still lists its
// predecessor, and the replication never ends.
func isBlockedByRebootedSuccessor(testName, output string) bool {
	waits := waitingNodeExpression.FindAllStringSubmatch(output, -1)
	if testName != "TestLargeDatabase" || len(waits) == 0 || !strings.Contains(output, "replication of every range has failed") {
		return false
	}
	newestID := 0
	for _, match := range servingNodeExpression.FindAllStringSubmatch(output, -1) {
		nodeID, _ := strconv.Atoi(match[1]) // The expression matches only digits.
		newestID = max(newestID, nodeID)
	}
	return waits[len(waits)-1][1] == strconv.Itoa(newestID)
}
