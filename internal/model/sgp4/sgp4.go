// Package sgp4 works out where a satellite is from the mean elements that catalogues publish for it.
//
// The model is SGP4 with the WGS 72 constants, from Spacetrack Report #3 (Hoots and Roehrich, 1980) as corrected in
// "Revisiting Spacetrack Report #3" (Vallado, Crawford, Hujsak and Kelso, AIAA 2006-6753). Short names are the report's symbols.
// Orbits of 225 minutes or more need the report's deep-space terms, and are refused.
// Inside the package, lengths are in Earth radii, angles in radians and times in minutes.
package sgp4

import (
	"errors"
	"math"
	"time"
)

// EarthRadiusKm is the equator's radius in WGS 72.
const EarthRadiusKm = 6378.135

const (
	earthGM = 398600.8 // km³/s²
	j2      = 0.001082616
	j3      = -0.00000253881
	j4      = -0.00000165597
	degree  = math.Pi / 180
	circle  = 2 * math.Pi
	// circular is the eccentricity below which the terms that divide by it are left out.
	circular = 1e-4
)

// ke is the mean motion of an orbit of one Earth radius.
var ke = 60 / math.Sqrt(EarthRadiusKm*EarthRadiusKm*EarthRadiusKm/earthGM)

// ErrDeepSpace is the error of New for an orbit that this model does not cover.
var ErrDeepSpace = errors.New("its orbit takes 225 minutes or more")

// Orbit is one satellite's elements, with the coefficients that follow from them. It never changes.
type Orbit struct {
	// The elements at the epoch, with Brouwer's mean motion n and semi-major axis a.
	n, a, e, inclination, node, perigee, anomaly float64
	sinI, cosI                                   float64
	// The Earth's oblateness turns the angles at steady rates.
	anomalyRate, perigeeRate, nodeRate float64
	drag                               drag
}

// drag holds the coefficients of the air's effect, most of them by the power of time that they multiply.
type drag struct {
	c1, d2, d3, d4     float64 // shrink the axis
	l2, l3, l4, l5     float64 // advance the mean longitude
	c4, c5             float64 // round the orbit; both include B*
	node, perigee      float64
	anomaly, eta       float64
	cubeAtEpoch, sinM0 float64
}

// New prepares a satellite's elements.
func New(el Elements) (*Orbit, error) {
	if err := el.Check(); err != nil {
		return nil, err
	}
	o := &Orbit{e: el.Eccentricity, inclination: el.InclinationDeg * degree, node: el.NodeDeg * degree, perigee: el.PerigeeDeg * degree, anomaly: el.AnomalyDeg * degree}
	o.sinI, o.cosI = math.Sincos(o.inclination)
	theta2, beta2 := o.cosI*o.cosI, 1-o.e*o.e
	theta4, beta := theta2*theta2, math.Sqrt(beta2)

	// Catalogues give Kozai's mean motion.
	kozai := el.MeanMotion * circle / (24 * 60)
	oblateness := 0.75 * j2 * (3*theta2 - 1) / (beta * beta2)
	a1 := math.Pow(ke/kozai, 2.0/3)
	delta := oblateness / (a1 * a1)
	a0 := a1 * (1 - delta/3 - delta*delta - 134*delta*delta*delta/81)
	o.n = kozai / (1 + oblateness/(a0*a0))
	o.a = math.Pow(ke/o.n, 2.0/3)
	if circle/o.n >= 225 {
		return nil, ErrDeepSpace
	}

	p2 := o.a * beta2 * o.a * beta2
	byJ2 := 1.5 * j2 * o.n / p2
	byJ2Squared := 0.5 * byJ2 * j2 / p2
	byJ4 := -0.46875 * j4 * o.n / (p2 * p2)
	o.anomalyRate = o.n + 0.5*byJ2*beta*(3*theta2-1) + 0.0625*byJ2Squared*beta*(13-78*theta2+137*theta4)
	o.perigeeRate = -0.5*byJ2*(1-5*theta2) + 0.0625*byJ2Squared*(7-114*theta2+395*theta4) + byJ4*(3-36*theta2+49*theta4)
	o.nodeRate = o.cosI * (-byJ2 + 0.5*byJ2Squared*(4-19*theta2) + 2*byJ4*(3-7*theta2))
	o.drag = o.dragOf(el.Drag)
	o.drag.node = -3.5 * beta2 * byJ2 * o.cosI * o.drag.c1
	return o, nil
}

func (o *Orbit) dragOf(bstar float64) (d drag) {
	perigeeKm, _ := o.AltitudesKm()
	floorKm := min(max(perigeeKm-78, 20), 78) // where the model's air begins
	s := 1 + floorKm/EarthRadiusKm
	xi := 1 / (o.a - s)
	eta := o.a * o.e * xi
	eta2, eEta := eta*eta, o.e*eta
	psi2 := math.Abs(1 - eta2)
	density := math.Pow((120-floorKm)/EarthRadiusKm*xi, 4)
	scale := bstar * density / math.Pow(psi2, 3.5)
	tilt, beta2 := 3*o.cosI*o.cosI-1, 1-o.e*o.e

	d.c1 = scale * o.n * (o.a*(1+1.5*eta2+eEta*(4+eta2)) + 0.375*j2*xi/psi2*tilt*(8+3*eta2*(8+eta2)))
	oblate := -3*tilt*(1-2*eEta+eta2*(1.5-0.5*eEta)) + 0.75*o.sinI*o.sinI*(2*eta2-eEta*(1+eta2))*math.Cos(2*o.perigee)
	d.c4 = 2 * scale * o.n * o.a * beta2 * (eta*(2+0.5*eta2) + o.e*(0.5+2*eta2) - j2*xi/(o.a*psi2)*oblate)
	d.l2 = 1.5 * d.c1
	if perigeeKm < 220 { // the model drops the higher terms for a satellite that is about to fall
		return d
	}

	d.c5 = 2 * scale * o.a * beta2 * (1 + 2.75*(eta2+eEta) + eEta*eta2)
	d.eta, d.cubeAtEpoch, d.sinM0 = eta, cube(1+eta*math.Cos(o.anomaly)), math.Sin(o.anomaly)
	if o.e > circular {
		d.perigee = -2 * bstar * density * xi * j3 / j2 * o.n * o.sinI / o.e * math.Cos(o.perigee)
		d.anomaly = -2.0 / 3 * bstar * density / eEta
	}
	c1Squared := d.c1 * d.c1
	d.d2 = 4 * o.a * xi * c1Squared
	d.d3 = d.d2 * xi * d.c1 * (17*o.a + s) / 3
	d.d4 = d.d2 * xi * xi * c1Squared * o.a * (221*o.a + 31*s) / 6
	d.l3 = d.d2 + 2*c1Squared
	d.l4 = 0.25 * (3*d.d3 + d.c1*(12*d.d2+10*c1Squared))
	d.l5 = 0.2 * (3*d.d4 + 12*d.c1*d.d3 + 6*d.d2*d.d2 + 15*c1Squared*(2*d.d2+c1Squared))
	return d
}

func cube(x float64) float64 { return x * x * x }

// AltitudesKm returns the mean orbit's least and greatest height over the equator's radius, at the epoch.
func (o *Orbit) AltitudesKm() (perigee, apogee float64) {
	return (o.a*(1-o.e) - 1) * EarthRadiusKm, (o.a*(1+o.e) - 1) * EarthRadiusKm
}

// NodeDeg returns the right ascension of the mean orbit's ascending node, from -180 to 180, some minutes after the epoch.
func (o *Orbit) NodeDeg(minutes float64) float64 {
	return math.Remainder(o.node+minutes*(o.nodeRate+minutes*o.drag.node), circle) / degree
}

// Position returns where the satellite is some minutes after the epoch, in km from the Earth's
// centre in the frame TEME (true equator, mean equinox). It returns false if the orbit has decayed.
func (o *Orbit) Position(minutes float64) (km [3]float64, flying bool) {
	// The mean elements drift under gravity and drag.
	t, d := minutes, &o.drag
	anomaly := o.anomaly + o.anomalyRate*t
	shift := d.perigee*t + d.anomaly*(cube(1+d.eta*math.Cos(anomaly))-d.cubeAtEpoch)
	anomaly += shift
	perigee := o.perigee + o.perigeeRate*t - shift
	node := o.node + t*(o.nodeRate+t*d.node)
	shrunk := 1 - t*(d.c1+t*(d.d2+t*(d.d3+t*d.d4)))
	a := o.a * shrunk * shrunk
	e := o.e - d.c4*t - d.c5*(math.Sin(anomaly)-d.sinM0)
	if shrunk <= 0 || e >= 1 || e < -0.001 {
		return km, false
	}
	e = max(e, 1e-6)
	anomaly += o.n * t * t * (d.l2 + t*(d.l3+t*(d.l4+t*d.l5)))

	// The Earth's pear shape adds terms of long period.
	sinW, cosW := math.Sincos(perigee)
	pear := -j3 / j2 * o.sinI / (a * (1 - e*e))
	ax, ay := e*cosW, e*sinW+0.5*pear
	mean := math.Mod(anomaly+perigee+0.25*pear*ax*(3+5*o.cosI)/max(1+o.cosI, 1.5e-12), circle)

	sinE, cosE := solveKepler(mean, ax, ay)
	eCos, eSin := ax*cosE+ay*sinE, ax*sinE-ay*cosE
	beta2 := 1 - ax*ax - ay*ay
	if beta2 <= 0 {
		return km, false
	}
	beta, p := math.Sqrt(beta2), a*beta2
	sinU := (sinE - ay - ax*eSin/(1+beta)) / (1 - eCos)
	cosU := (cosE - ax + ay*eSin/(1+beta)) / (1 - eCos)
	sin2U, cos2U := 2*sinU*cosU, 1-2*sinU*sinU

	// Its oblateness adds terms of short period.
	theta2, k := o.cosI*o.cosI, 0.5*j2/(p*p)
	r := a*(1-eCos)*(1-1.5*k*beta*(3*theta2-1)) + 0.5*k*p*(1-theta2)*cos2U
	sinU, cosU = math.Sincos(math.Atan2(sinU, cosU) - 0.25*k*(7*theta2-1)*sin2U)
	sinNode, cosNode := math.Sincos(node + 1.5*k*o.cosI*sin2U)
	sinI, cosI := math.Sincos(o.inclination + 1.5*k*o.cosI*o.sinI*cos2U)
	rKm := r * EarthRadiusKm
	return [3]float64{rKm * (cosNode*cosU - sinNode*cosI*sinU), rKm * (sinNode*cosU + cosNode*cosI*sinU), rKm * sinI * sinU}, r >= 1
}

// solveKepler returns the sine and cosine of the eccentric anomaly plus the argument of perigee, by Newton's method.
func solveKepler(mean, ax, ay float64) (sin, cos float64) {
	angle := mean
	for range 10 {
		sin, cos = math.Sincos(angle)
		step := (mean - ay*cos + ax*sin - angle) / (1 - ax*cos - ay*sin)
		if math.Abs(step) < 1e-12 {
			break
		}
		angle += min(max(step, -0.95), 0.95)
	}
	return sin, cos
}

// SiderealAngle returns how far east of TEME's x axis Greenwich lies, in radians (IAU 1982). It takes UTC for UT1, which is within 0.9 s.
func SiderealAngle(at time.Time) float64 {
	const j2000 = 946_728_000 // noon on 1 January 2000, as a Unix time
	seconds := float64(at.Unix()-j2000) + float64(at.Nanosecond())/1e9
	c := seconds / (36525 * 86400) // centuries
	return math.Mod(67310.54841+seconds+c*(8640184.812866+c*(0.093104-c*6.2e-6)), 86400) / 86400 * circle
}
