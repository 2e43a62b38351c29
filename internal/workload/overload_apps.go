package workload

import (
	"cmp"
	"context"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"github.com/baltra/baltradb/internal/workload/app"
	"github.com/baltra/baltradb/internal/workload/report"
)

const smallArticleCount, largeArticleCount, topicCount, uploadSize = 1000, 10_000, 10, 2_000_000

// appGroup is a number of databases with the same articles and load.
type appGroup struct {
	seriesName                     string
	firstIndex, appCount, rowCount int
	// rate is the operations per second of the whole group. At zero, each connection runs a closed loop.
	rate         float64
	runOperation checkedOperation
}

var noisyAppsByScenario = map[string]appGroup{
	"request-loops": {appCount: 50, rowCount: smallArticleCount, runOperation: sortArticles},
	"small-apps":    {appCount: 2000, rowCount: smallArticleCount, rate: 2000, runOperation: sortArticles},
	"runaway-scans": {appCount: 50, rowCount: largeArticleCount, runOperation: joinArticles},
	"viral-pages":   {appCount: 1, rowCount: smallArticleCount, rate: 500, runOperation: readAllArticles},
	"uploads":       {appCount: 40, rate: 10, runOperation: uploadImage},
}

// makeAppGroups returns no noisy apps in a scenario without them.
func makeAppGroups(options OverloadOptions) (reports, noisy appGroup) {
	reports = appGroup{
		seriesName: "report", firstIndex: options.Databases + options.Idle + 1, appCount: options.Reports, rowCount: largeArticleCount,
		rate: float64(options.Reports), runOperation: countTopics,
	}
	noisy, hasNoisyApps := noisyAppsByScenario[options.Scenario]
	if hasNoisyApps {
		noisy.appCount, noisy.rate = cmp.Or(options.NoisyApps, noisy.appCount), cmp.Or(options.NoisyRate, noisy.rate)
	}
	noisy.seriesName, noisy.firstIndex = options.Scenario, reports.firstIndex+reports.appCount
	return reports, noisy
}

// addApps schedules the load of group from startTime until endTime, and returns its pools.
func (o *overload) addApps(group appGroup, startTime, endTime time.Duration) (pools []*reconnectingPool, _ error) {
	if group.appCount == 0 {
		return nil, nil
	}
	arrivals := o.addStream(o.recorder.AddSeries(group.seriesName), group.rate)
	arrivals.startTime, arrivals.endTime, arrivals.isUniform = startTime, endTime, true
	for index := range group.appCount {
		pool, err := o.newPool(group.firstIndex+index, group.runOperation)
		if err != nil {
			return nil, err
		}
		pools = append(pools, pool)
		execute := func(ctx context.Context, random *rand.Rand) (*report.Series, error) {
			nodeCount := o.getNodeCount()
			return nil, pool.runStatement(ctx, pool.takeIdle(nodeCount), nodeCount, o.Timeout, random)
		}
		if group.rate > 0 {
			o.addQueue(arrivals, 1/float64(group.appCount), slices.Repeat([]executor{execute}, o.options.PoolSize))
			continue
		}
		for range o.options.PoolSize {
			random := o.newRandom()
			o.tasks = append(o.tasks, func(ctx context.Context) {
				for o.sleepUntil(ctx, startTime) && o.getElapsed() < endTime {
					o.serveRequest(ctx, arrivals.series, o.getElapsed(), random, execute)
				}
			})
		}
	}
	return pools, nil
}

// makeArticleDefinition gives the articles titles in the order of their IDs, which start at zero.
func makeArticleDefinition(name string, rowCount int) databaseDefinition {
	return databaseDefinition{name: name, scripts: []string{fmt.Sprintf(`CREATE TABLE article (id int PRIMARY KEY, topic text, title text);
		CREATE TABLE image (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), content text);
		INSERT INTO article SELECT id, (id %% %d)::text, '%s/' || lpad(id::text, 5, '0') FROM generate_series(0, %d) id`, topicCount, name, rowCount-1)}}
}

func makeArticleTitle(name string, id int) string { return fmt.Sprintf("%s/%05d", name, id) }

// checkColumn runs a statement, and compares the first column of its rows with expected.
func checkColumn(query queryFunc, expected []string, statement string, arguments ...string) error {
	rows, err := query(statement, arguments...)
	if err == nil && !slices.EqualFunc(rows, expected, func(row []string, value string) bool { return row[0] == value }) {
		return fmt.Errorf("%w: %q returned %d rows that differ from the expected %d", app.ErrWrongAnswer, statement, len(rows), len(expected))
	}
	return err
}

func countTopics(_ string, random *rand.Rand, query queryFunc) error {
	excludedID, expected := random.IntN(largeArticleCount), slices.Repeat([]string{strconv.Itoa(largeArticleCount / topicCount)}, topicCount)
	expected[excludedID%topicCount] = strconv.Itoa(largeArticleCount/topicCount - 1)
	return checkColumn(query, expected, "SELECT count(*) FROM article WHERE id <> $1 GROUP BY lower(topic) ORDER BY lower(topic)", strconv.Itoa(excludedID))
}

func listArticleTitles(name string, firstID, count int) (titles []string) {
	for id := firstID; id < firstID+count; id++ {
		titles = append(titles, makeArticleTitle(name, id))
	}
	return titles
}

func sortArticles(name string, random *rand.Rand, query queryFunc) error {
	firstID := random.IntN(100)
	return checkColumn(query, listArticleTitles(name, firstID, 20), "SELECT title FROM article WHERE id >= $1 ORDER BY lower(title) LIMIT 20", strconv.Itoa(firstID))
}

func readAllArticles(name string, _ *rand.Rand, query queryFunc) error {
	return checkColumn(query, listArticleTitles(name, 0, smallArticleCount), "SELECT title, id, topic FROM article ORDER BY lower(title)")
}

func joinArticles(_ string, _ *rand.Rand, query queryFunc) error {
	return checkColumn(query, []string{strconv.Itoa(largeArticleCount * (largeArticleCount - 1) / 2)}, "SELECT count(*) FROM article a, article b WHERE a.title < b.title")
}

func uploadImage(_ string, random *rand.Rand, query queryFunc) error {
	const suffixLength = 16
	content := make([]byte, uploadSize/2)
	_, _ = rand.NewChaCha8([32]byte{byte(random.Uint32())}).Read(content) // It never fails.
	text := hex.EncodeToString(content)
	return checkColumn(query, []string{text[uploadSize-suffixLength:]}, fmt.Sprintf("INSERT INTO image (content) VALUES ($1) RETURNING right(content, %d)", suffixLength), text)
}
