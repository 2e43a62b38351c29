package check

import "slices"

// edge says that its source precedes target in every valid serial order.
type edge struct {
	target int
	reason string
}

// graph holds the outgoing edges of each vertex.
type graph [][]edge

func (g graph) addEdge(source, target int, reason string) {
	if source != target {
		g[source] = append(g[source], edge{target, reason})
	}
}

// findCycle returns the edges of a short cycle, or nil. The last edge's target is the first edge's source.
func (g graph) findCycle() []edge {
	// A topological sort leaves the vertexes on or after a cycle, and each of those has a predecessor among them.
	inDegrees := make([]int, len(g))
	for _, edges := range g {
		for _, edge := range edges {
			inDegrees[edge.target]++
		}
	}
	var sorted []int
	for vertex, inDegree := range inDegrees {
		if inDegree == 0 {
			sorted = append(sorted, vertex)
		}
	}
	for index := 0; index < len(sorted); index++ {
		for _, edge := range g[sorted[index]] {
			if inDegrees[edge.target]--; inDegrees[edge.target] == 0 {
				sorted = append(sorted, edge.target)
			}
		}
	}
	vertex := slices.IndexFunc(inDegrees, func(inDegree int) bool { return inDegree > 0 })
	if vertex < 0 {
		return nil
	}
	predecessors := make([]int, len(g))
	for source, edges := range g {
		for _, edge := range edges {
			if inDegrees[source] > 0 {
				predecessors[edge.target] = source
			}
		}
	}
	for isVisited := make([]bool, len(g)); !isVisited[vertex]; vertex = predecessors[vertex] {
		isVisited[vertex] = true
	}
	return g.findShortestCycle(vertex)
}

// findShortestCycle searches breadth-first from start, which is on a cycle.
func (g graph) findShortestCycle(start int) (cycle []edge) {
	sources, arrivals := map[int]int{}, map[int]edge{}
	for queue := []int{start}; len(queue) > 0; queue = queue[1:] {
		for _, edge := range g[queue[0]] {
			if _, isReached := arrivals[edge.target]; !isReached {
				sources[edge.target], arrivals[edge.target] = queue[0], edge
				queue = append(queue, edge.target)
			}
		}
	}
	for vertex := start; vertex != start || cycle == nil; vertex = sources[vertex] {
		cycle = append(cycle, arrivals[vertex])
	}
	slices.Reverse(cycle)
	return cycle
}
