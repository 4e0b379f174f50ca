package metrics_test

import (
	"os"
	"testing"
	"time"

	"go.yaml.in/yaml/v4"
)

func TestEveryAlertIsEvaluatedOftenEnoughForItsDelay(t *testing.T) {
	var file struct {
		Groups []struct {
			Interval time.Duration
			Rules    []struct {
				Alert string
				For   time.Duration
			}
		}
	}
	text, err := os.ReadFile("alerts.yaml")
	if err == nil {
		err = yaml.Unmarshal(text, &file)
	}
	if err != nil || len(file.Groups) == 0 {
		t.Fatalf("%d groups, %v", len(file.Groups), err)
	}
	for _, group := range file.Groups {
		for _, rule := range group.Rules {
			if rule.For > 0 && (group.Interval == 0 || 2*group.Interval > rule.For) {
				t.Errorf("%s waits %v, and its group's interval is %v", rule.Alert, rule.For, group.Interval)
			}
		}
	}
}
