package e2e

import (
	"bytes"
	"fmt"
	"image"
	"image/color"
	"image/draw"
	"image/jpeg"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/testing/servers"
)

const surveyRoundCount, framesPerRound = 5, 4

var (
	surveyDrones = []string{"node6", "node7"}
	droneLabels  = map[string]string{"class": "drone"}
)

// surveyFixture runs examples/dronesurvey on five nodes and two drones.
type surveyFixture struct {
	*cluster
	database  *servers.Postgres
	publisher *servers.Client
	// expectedCounts has the vehicle, the name and the plant count of each frame of this flight.
	expectedCounts []string
}

func startSurvey(t *testing.T) *surveyFixture {
	broker := servers.StartMosquitto(t)
	s := &surveyFixture{cluster: startCluster(t, 7), database: servers.StartPostgres(t), publisher: broker.Connect()}
	for _, drone := range surveyDrones {
		require.NoError(t, os.MkdirAll(s.getPath("camera/"+drone), 0o700))
		s.restartVehicle(drone, vehicleConfig{Labels: droneLabels})
	}
	require.NoError(t, os.CopyFS(s.getPath("example"), os.DirFS("../../examples/dronesurvey")))
	s.database.Execute(s.readFile("example/schema.sql"))
	s.writeFile("example/pipeline.yaml", strings.NewReplacer(
		"/var/lib/camera", fmt.Sprintf("%q", s.getPath("camera/{node}")), "mqtt://survey@base:1883", broker.URL, "postgres://survey@office/farm", s.database.URL,
	).Replace(s.readFile("example/pipeline.yaml")))
	require.NotRegexp(t, "@base|@office|/var/lib", s.readFile("example/pipeline.yaml"))
	s.runCommand(servers.Password, "secret", "set", "database")
	s.runCommand(servers.Password, "secret", "set", "broker")
	return s
}

// drawFrame returns a JPEG of soil with plantCount green squares.
func drawFrame(t *testing.T, plantCount int) []byte {
	frame := image.NewRGBA(image.Rect(0, 0, 128, 128))
	draw.Draw(frame, frame.Bounds(), image.NewUniform(color.RGBA{R: 120, G: 90, B: 70, A: 255}), image.Point{}, draw.Src)
	for index := range plantCount {
		plant := image.Rect(0, 0, 16, 16).Add(image.Pt(index%4*32, index/4*32))
		draw.Draw(frame, plant, image.NewUniform(color.RGBA{R: 50, G: 150, B: 40, A: 255}), image.Point{}, draw.Src)
	}
	var encoded bytes.Buffer
	require.NoError(t, jpeg.Encode(&encoded, frame, nil))
	return encoded.Bytes()
}

// captureFrames lets each drone take the frames of a round, and report their positions.
func (s *surveyFixture) captureFrames(round int) {
	for droneIndex, drone := range surveyDrones {
		for number := round * framesPerRound; number < (round+1)*framesPerRound; number++ {
			name, plantCount := fmt.Sprintf("%04d.jpg", number), (7*number+5*droneIndex)%17
			s.writeFile("camera/"+drone+"/"+name, string(drawFrame(s.t, plantCount)))
			s.publisher.Publish("fleet/"+drone+"/position", fmt.Sprintf(`{"frame": %q, "east_m": %d, "north_m": %d}`, name, 4*number, 10*droneIndex))
			s.expectedCounts = append(s.expectedCounts, fmt.Sprintf("%s|%s|%d", drone, name, plantCount))
		}
	}
}

func (s *surveyFixture) countFiles(drone string) int {
	entries, err := os.ReadDir(s.getPath("camera/" + drone))
	require.NoError(s.t, err)
	return len(entries)
}

func (s *surveyFixture) waitForRows() {
	s.t.Helper()
	s.waitUntil("each frame has a row and is deleted", func() bool {
		s.runCommand("", "pipeline", "status", "survey")
		return len(s.database.Execute("SELECT frame FROM yields")) >= len(s.expectedCounts) && s.countFiles("node6")+s.countFiles("node7") == 0
	})
}

// fly submits the pipeline, calls injectFaults after each round but the first, and returns the rows and the last map.
func (s *surveyFixture) fly(injectFaults func(round int)) (rows []string, yieldMap string) {
	s.runCommand("", "pipeline", "submit", "example/pipeline.yaml")
	s.waitUntil("the source has subscribed", func() bool { // The session of an earlier pipeline still subscribes too.
		s.publisher.Publish("fleet/test/position", `{"frame": "none", "east_m": 0, "north_m": 0}`)
		return findTask(s.listTasks("survey"), "positions").OutputCount > 0
	})
	s.expectedCounts = nil
	s.writeFile("camera/node6/no-fix.jpg", string(drawFrame(s.t, 1))) // Its position must not stop the map.
	s.publisher.Publish("fleet/node6/position", `{"frame": "no-fix.jpg", "east_m": NaN, "north_m": 0}`)
	s.captureFrames(0)
	s.waitForRows()
	for round := 1; round < surveyRoundCount; round++ {
		injectFaults(round)
	}
	s.waitForRows()
	slices.Sort(s.expectedCounts)
	require.Equal(s.t, s.expectedCounts, s.database.Execute(`SELECT vehicle, frame, plant_count FROM yields ORDER BY vehicle COLLATE "C", frame`))

	// The marker follows all rows, so its map is the last.
	s.writeFile("camera/node6/marker.jpg", string(drawFrame(s.t, 1)))
	s.publisher.Publish("fleet/node6/position", `{"frame": "marker.jpg", "east_m": -10, "north_m": 0}`)
	for !strings.Contains(yieldMap, `<rect x="-1"`) {
		yieldMap = s.runCommand("", "consume", "survey", "--stage", "yield_map", "--consumer", "map", "--count", "1")
	}
	s.expectedCounts = append(s.expectedCounts, "marker")
	s.waitForRows()
	rows = s.database.Execute("SELECT vehicle, frame, east_m, north_m, plant_count, yield_g, error FROM yields ORDER BY 1, 2")
	s.runCommand("", "pipeline", "delete", "survey")
	s.database.Execute("TRUNCATE yields")
	return rows, yieldMap
}

// killOwner waits until the stage's owner is no drone, and restarts that node after the failover.
func (s *surveyFixture) killOwner(stage string) {
	var owner string
	s.waitUntil(stage+" runs on the ground", func() bool {
		tasks := s.listTasks("survey")
		task := findTask(tasks, stage)
		if owner = task.Node; slices.Contains(surveyDrones, owner) {
			_, _ = s.tryCommand("", "task", "move", "survey", stage, "--to", "node1")
		}
		return task.State == "running" && !slices.Contains(surveyDrones, owner) &&
			!slices.ContainsFunc(tasks, func(task taskStatus) bool { return task.IsUnderReplicated })
	})
	s.signalNodes(syscall.SIGKILL, owner)
	s.waitUntil(stage+" has failed over", func() bool {
		task := findTask(s.listTasks("survey"), stage)
		return task.State == "running" && task.Node != owner
	})
	s.restartNode(owner)
}

// waitForDetections waits until a drone that is out of range has spooled count results.
func (s *surveyFixture) waitForDetections(drone string, count int) {
	s.waitUntil(fmt.Sprint(drone, " has processed ", count, " frames by itself"), func() bool {
		type spool struct {
			Stage        string `json:"stage"`
			MessageCount int    `json:"message_count"`
		}
		spools := queryJSON[struct{ Spools []spool }](s.cluster, "spool", "list", "--address", s.findNode(drone).APIAddress).Spools
		return slices.Contains(spools, spool{"detect@outputs", count})
	})
}

func TestDroneSurveyGivesTheSameRowsUnderFaults(t *testing.T) {
	t.Parallel()
	s := startSurvey(t)
	expectedRows, expectedMap := s.fly(s.captureFrames)
	require.Equal(t, 17, strings.Count(expectedMap, "<rect"), "two rows of eight plots, and the marker")
	rows, yieldMap := s.fly(func(round int) {
		switch round {
		case 1:
			s.signalNodes(leaveRangeSignal, "node6")
			s.captureFrames(round)
			s.killOwner("positions")
			s.waitForDetections("node6", framesPerRound)
		case 2:
			s.captureFrames(round)
			s.restartVehicle("node6", vehicleConfig{Labels: droneLabels, IsOutOfRange: true})
			s.killOwner("aggregate")
			s.waitForDetections("node6", 2*framesPerRound)
			require.Equal(t, 2*framesPerRound, s.countFiles("node6"), "a frame was deleted while only its drone had the result")
		case 3:
			s.captureFrames(round)
			s.signalNodes(leaveRangeSignal, "node7")
			s.signalNodes(returnSignal, "node6")
			s.killOwner("database")
		default:
			s.captureFrames(round)
			s.restartVehicle("node7", vehicleConfig{Labels: droneLabels})
			s.killOwner("detect")
			s.killOwner("yield_map")
		}
	})
	require.Equal(t, expectedRows, rows)
	require.Equal(t, expectedMap, yieldMap)
}
