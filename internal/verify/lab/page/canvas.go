package page

import (
	"encoding/xml"
	"fmt"
	"math"
	"strconv"
	"strings"
)

// Colours. Those of the series stay apart for readers with any common colour blindness.
const (
	ink    = "#1b2430"
	muted  = "#66727f"
	rule   = "#e3e7ec"
	blue   = "#1f6fd0"
	orange = "#e07b12"
	green  = "#12896b"
	purple = "#9455c9"
	red    = "#cf2f3a"
)

var seriesColours = []string{blue, orange, green, purple, muted, ink}

// droppedMs is the silence that drops a call.
const droppedMs = 300

// canvas writes one SVG picture. Every text that it is given stays text.
type canvas struct{ strings.Builder }

func newCanvas(width, height float64, title string) *canvas {
	c := &canvas{}
	c.tag(`<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %g %g" role="img" aria-label="%s" font-family="Inter, system-ui, sans-serif" font-size="12">`, width, height, escape(title))
	c.rect(0, 0, width, height, "#fff", 1, "")
	return c
}

func (c *canvas) finish() string { return c.String() + "</svg>\n" }

func (c *canvas) tag(format string, args ...any) { c.WriteString(fmt.Sprintf(format, args...) + "\n") }

func escape(text string) string {
	var b strings.Builder
	_ = xml.EscapeText(&b, []byte(text)) // a Builder cannot fail
	return b.String()
}

// text writes s with its baseline at y. The anchor is start, middle or end.
func (c *canvas) text(x, y float64, anchor, colour, s string) {
	c.tag(`<text x="%.1f" y="%.1f" text-anchor="%s" fill="%s">%s</text>`, x, y, anchor, colour, escape(s))
}

func (c *canvas) heading(x, y float64, s string) {
	c.tag(`<text x="%.1f" y="%.1f" fill="%s" font-weight="600">%s</text>`, x, y, ink, escape(s))
}

func (c *canvas) line(x1, y1, x2, y2 float64, colour string) {
	c.tag(`<path d="M%.1f %.1fL%.1f %.1f" stroke="%s"/>`, x1, y1, x2, y2, colour)
}

func (c *canvas) limit(x1, y1, x2, y2 float64) {
	c.tag(`<path d="M%.1f %.1fL%.1f %.1f" stroke="%s" stroke-dasharray="4 3"/>`, x1, y1, x2, y2, red)
}

// rect fills a rectangle, which shows tip under the pointer.
func (c *canvas) rect(x, y, width, height float64, colour string, opacity float64, tip string) {
	if tip != "" {
		tip = "<title>" + escape(tip) + "</title>"
	}
	c.tag(`<rect x="%.1f" y="%.1f" width="%.1f" height="%.1f" fill="%s" fill-opacity="%g">%s</rect>`, x, y, width, height, colour, opacity, tip)
}

type point struct{ x, y float64 }

func (c *canvas) curve(points []point, colour string) {
	var b strings.Builder
	for _, p := range points {
		fmt.Fprintf(&b, "%.1f,%.1f ", p.x, p.y)
	}
	c.tag(`<polyline points="%s" fill="none" stroke="%s" stroke-width="2" stroke-linejoin="round"/>`, b.String(), colour)
}

// axis maps values from low to high onto the canvas between from and to.
type axis struct {
	low, high float64
	from, to  float64
	log       bool
}

// at places a value, or the nearest one that the axis shows.
func (a axis) at(v float64) float64 {
	v = min(max(v, a.low), a.high)
	share := (v - a.low) / (a.high - a.low)
	if a.log {
		share = math.Log(v/a.low) / math.Log(a.high/a.low)
	}
	return a.from + share*(a.to-a.from)
}

// ticks returns round values that are about spacing apart on the canvas, or more.
func (a axis) ticks(spacing float64) []float64 {
	room := math.Abs(a.to-a.from) / spacing
	var ticks []float64
	if !a.log {
		step := roundUp((a.high - a.low) / room)
		for i := 0.0; i*step <= a.high*(1+1e-9); i++ {
			ticks = append(ticks, i*step)
		}
		return ticks
	}
	multiples := []float64{1}
	if 2*math.Log10(a.high/a.low) <= room {
		multiples = []float64{1, 3}
	}
	for power := int(math.Round(math.Log10(a.low))); math.Pow10(power) <= a.high; power++ {
		for _, m := range multiples {
			if v := m * math.Pow10(power); v <= a.high {
				ticks = append(ticks, v)
			}
		}
	}
	return ticks
}

// roundUp returns the least of 1, 2 and 5 times a power of ten that is not below v, which is positive.
func roundUp(v float64) float64 {
	power := math.Pow(10, math.Floor(math.Log10(v)))
	for _, m := range []float64{1, 2, 5} {
		if m*power >= v {
			return m * power
		}
	}
	return 10 * power
}

// rows rules the frame at each tick of y, and labels the ticks on its left.
func (c *canvas) rows(x, y axis, unit string) {
	for _, v := range y.ticks(24) {
		c.line(x.from, y.at(v), x.to, y.at(v), rule)
		c.text(x.from-8, y.at(v)+4, "end", muted, tick(v)+unit)
	}
}

// columns labels the ticks of x below the frame.
func (c *canvas) columns(x, y axis, unit string) {
	c.line(x.from, y.from, x.to, y.from, muted)
	for _, v := range x.ticks(56) {
		c.line(x.at(v), y.from, x.at(v), y.from+4, muted)
		c.text(x.at(v), y.from+18, "middle", muted, tick(v)+unit)
	}
}

func tick(v float64) string {
	if v >= 1000 {
		return thousands(uint64(math.Round(v)))
	}
	return strconv.FormatFloat(math.Round(v*1e8)/1e8, 'f', -1, 64)
}
