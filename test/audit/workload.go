package audit

import (
	"bytes"
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"

	"furrow.example/furrow/client"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
	"furrow.example/furrow/task"
)

const (
	producerCount = 3
	consumerCount = 2
	keyCount      = 200
	zipfExponent  = 1.2
	// A large message needs several log entries.
	defaultLargeMessagePeriod = 2000
	largePaddingBytes         = 300 << 10
	maxPaddingBytes           = 2 << 10
)

// Each message reaches merge twice, directly and through branch. The order in which ingest and merge take their
// inputs is not deterministic, and their counts record it. So a task that is rewound, or that has two accepted
// instances, gives its two readers different counts for one message.
var (
	stages = []*furrowv1.StageSpec{
		{Name: "ingest", Handler: "count", Parallelism: 2},
		{Name: "branch", Handler: "count", Parallelism: 3, Inputs: []string{"ingest"}},
		{Name: "merge", Handler: "count", Parallelism: 2, Inputs: []string{"ingest", "branch"}},
		{Name: "left", Handler: "identity", Parallelism: 2, Inputs: []string{"merge"}},
		{Name: "right", Handler: "identity", Parallelism: 1, Inputs: []string{"merge"}},
	}
	finalStages = []string{"left", "right"}
)

const resultsPerMessage = 4

// header is the decoded Result.Header.
type header struct {
	producer, index         int
	ingestCount, mergeCount int
	// branchCount is zero on the direct path.
	branchCount int
}

func parseHeader(text string) (parsed header, isValid bool) {
	var numbers []int
	for field := range strings.FieldsSeq(text) {
		number, err := strconv.Atoi(field)
		if err != nil || number < 0 {
			return header{}, false
		}
		numbers = append(numbers, number)
	}
	if len(numbers) == 4 {
		numbers = slices.Insert(numbers, 1, 0)
	}
	if len(numbers) != 5 || numbers[3] >= producerCount {
		return header{}, false
	}
	return header{mergeCount: numbers[0], branchCount: numbers[1], ingestCount: numbers[2], producer: numbers[3], index: numbers[4]}, true
}

func (o Options) buildPadding(producer, index int) []byte {
	random := rand.New(rand.NewPCG(uint64(producer), uint64(index)))
	size := random.IntN(maxPaddingBytes)
	if random.IntN(cmp.Or(o.LargeMessagePeriod, defaultLargeMessagePeriod)) == 0 {
		size = largePaddingBytes
	}
	padding := make([]byte, size)
	for offset := range padding {
		padding[offset] = byte(random.Uint32())
	}
	return padding
}

func (o Options) buildPayload(producer, index int) []byte {
	return append(fmt.Appendf(nil, "%d %d|", producer, index), o.buildPadding(producer, index)...)
}

func (o Options) summarizeResult(result client.Result) Result {
	text, padding, _ := bytes.Cut(result.Payload, []byte("|"))
	parsed, isValid := parseHeader(string(text))
	return Result{
		Task: Task{result.Stage, result.Partition}, Sequence: result.Sequence, Epoch: result.Epoch, ID: result.ID, Key: result.Key,
		Header: string(text), HasValidPadding: isValid && bytes.Equal(padding, o.buildPadding(parsed.producer, parsed.index)),
	}
}

// listPath returns the tasks through which result passed.
func listPath(result Result) []Task {
	parsed, _ := parseHeader(result.Header)
	path := []Task{result.Task}
	for _, stage := range stages {
		if !slices.Contains(finalStages, stage.GetName()) && (stage.GetName() != "branch" || parsed.branchCount > 0) {
			path = append(path, Task{stage.GetName(), task.SelectPartition(result.Key, int(stage.GetParallelism()))})
		}
	}
	return path
}
