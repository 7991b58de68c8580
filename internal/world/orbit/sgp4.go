package orbit

import (
	"errors"
	"math"
)

// This file follows the equations of Spacetrack Report No. 3 (Hoots and
// Roehrich, 1980), with the corrections of "Revisiting Spacetrack Report #3"
// (Vallado, Crawford, Hujsak and Kelso, 2006). Short names are the report's
// symbols. Inside the model, lengths are Earth radii and times are minutes.

// Mean elements are fitted with the WGS 72 constants, so they are flown with them.
const (
	modelRadiusKm = 6378.135
	gravityKm3S2  = 398600.8
	k2            = 0.001082616 / 2
	a30           = 0.00000253881
	k4            = 0.00000165597 * 3 / 8
)

var ke = 60 * math.Sqrt(gravityKm3S2/(modelRadiusKm*modelRadiusKm*modelRadiusKm))

// ErrDecayed means that the model has the satellite below the ground, or has
// dragged its orbit out of shape.
var ErrDecayed = errors.New("the orbit has decayed")

// A Propagator flies one satellite. It is safe for concurrent use.
type Propagator struct {
	err    error // why the elements can't be flown
	epochS float64

	a0, n0, e0, i0         float64 // at the epoch, with Kozai's convention undone
	theta, sinI            float64 // theta is cos i0
	anomaly, perigee, node drift

	eta, c1, c4, c5, d2, d3, d4        float64 // c4 and c5 include B*
	nodeDrag, perigeeDrag, anomalyDrag float64
	longitudeDrag                      [4]float64 // of t², t³, t⁴ and t⁵
	cubeAtEpoch, sinM0                 float64
	longPeriodL, longPeriodY           float64
}

// A drift is an angle that gravity changes at a steady rate.
type drift struct{ atEpoch, rate float64 }

func (d drift) at(t float64) float64 { return d.atEpoch + d.rate*t }

// NewPropagator prepares elements for flight. If they aren't valid, the
// satellite is never seen, and asking for its position says why.
func NewPropagator(e Elements) *Propagator {
	if err := e.CheckRanges(); err != nil {
		return &Propagator{err: err}
	}
	p := &Propagator{
		epochS: float64(e.Epoch.Unix()) + float64(e.Epoch.Nanosecond())/1e9,
		e0:     e.Eccentricity, i0: e.InclinationDeg * degree,
	}
	p.sinI, p.theta = math.Sincos(p.i0)
	p.recoverMotion(e.MotionRevDay * 2 * math.Pi / 1440)
	if !(p.n0 > 2*math.Pi/225) {
		return &Propagator{err: ErrDeepSpace}
	}
	p.prepareGravity(e)
	p.prepareDrag(e.Drag)
	return p
}

func (p *Propagator) recoverMotion(kozai float64) {
	oblateness := 1.5 * k2 * (3*p.theta*p.theta - 1) / math.Pow(1-p.e0*p.e0, 1.5)
	a1 := math.Pow(ke/kozai, 2.0/3)
	delta := oblateness / (a1 * a1)
	a := a1 * (1 - delta/3 - delta*delta - 134.0/81*cube(delta))
	p.n0 = kozai / (1 + oblateness/(a*a))
	p.a0 = math.Pow(ke/p.n0, 2.0/3)
}

func (p *Propagator) prepareGravity(e Elements) {
	theta, theta2 := p.theta, p.theta*p.theta
	beta2 := 1 - p.e0*p.e0
	latus2 := square(p.a0 * beta2)
	first, second, fourth := k2/latus2, square(k2/latus2), k4/square(latus2)

	p.anomaly = drift{e.AnomalyDeg * degree,
		p.n0 * (1 + math.Sqrt(beta2)*(1.5*first*(3*theta2-1)+3.0/16*second*(13-78*theta2+137*theta2*theta2)))}
	p.perigee = drift{e.PerigeeDeg * degree,
		p.n0 * (-1.5*first*(1-5*theta2) + 3.0/16*second*(7-114*theta2+395*theta2*theta2) + 1.25*fourth*(3-36*theta2+49*theta2*theta2))}
	p.node = drift{e.NodeDeg * degree,
		p.n0 * theta * (-3*first + 1.5*second*(4-19*theta2) + 2.5*fourth*(3-7*theta2))}

	p.longPeriodY = a30 * p.sinI / (4 * k2)
	p.longPeriodL = p.longPeriodY / 2 * (3 + 5*theta) / max(1+theta, 1.5e-12) // finite at 180 degrees
}

func (p *Propagator) prepareDrag(bStar float64) {
	a0, e0, theta2 := p.a0, p.e0, p.theta*p.theta
	beta2 := 1 - e0*e0

	// The atmosphere's reference height comes down with a low perigee.
	perigeeKm := (a0*(1-e0) - 1) * modelRadiusKm
	heightKm := min(78, max(20, perigeeKm-78))
	s := 1 + heightKm/modelRadiusKm
	xi := 1 / (a0 - s)
	density := square(square((120 - heightKm) / modelRadiusKm * xi))

	eta := a0 * e0 * xi
	eta2 := eta * eta
	psi2 := math.Abs(1 - eta2)
	scale := bStar * density / math.Pow(psi2, 3.5)

	c1 := scale * p.n0 * (a0*(1+1.5*eta2+e0*eta*(4+eta2)) + 0.75*k2*xi/psi2*(3*theta2-1)*(8+24*eta2+3*eta2*eta2))
	p.eta, p.c1 = eta, c1
	p.c4 = 2 * p.n0 * scale * a0 * beta2 * (2*eta*(1+e0*eta) + e0/2 + eta*eta2/2 -
		2*k2*xi/(a0*psi2)*(3*(1-3*theta2)*(1+1.5*eta2-2*e0*eta-e0*eta*eta2/2)+
			0.75*(1-theta2)*(2*eta2-e0*eta*(1+eta2))*math.Cos(2*p.perigee.atEpoch)))
	p.nodeDrag = -10.5 * p.n0 * k2 * p.theta / (a0 * a0 * beta2) * c1
	p.longitudeDrag[0] = 1.5 * c1
	if perigeeKm < 220 {
		return // the model drops its higher terms here, so they stay zero
	}

	p.c5 = 2 * scale * a0 * beta2 * (1 + 2.75*eta*(eta+e0) + e0*eta*eta2)
	p.d2 = 4 * a0 * xi * c1 * c1
	p.d3 = 4.0 / 3 * a0 * xi * xi * (17*a0 + s) * cube(c1)
	p.d4 = 2.0 / 3 * a0 * a0 * cube(xi) * (221*a0 + 31*s) * square(c1*c1)
	p.longitudeDrag[1] = p.d2 + 2*c1*c1
	p.longitudeDrag[2] = (3*p.d3 + 12*c1*p.d2 + 10*cube(c1)) / 4
	p.longitudeDrag[3] = (3*p.d4 + 12*c1*p.d3 + 6*p.d2*p.d2 + 30*c1*c1*p.d2 + 15*square(c1*c1)) / 5
	p.sinM0 = math.Sin(p.anomaly.atEpoch)
	p.cubeAtEpoch = cube(1 + eta*math.Cos(p.anomaly.atEpoch))
	if e0 > 1e-4 { // both divide by the eccentricity
		c3 := density * xi * a30 * p.n0 * p.sinI / (k2 * e0)
		p.perigeeDrag = bStar * c3 * math.Cos(p.perigee.atEpoch)
		p.anomalyDrag = -2.0 / 3 * density * bStar / (e0 * eta)
	}
}

// inertial is the position in km and the velocity in km/s, in the frame of the
// true equator and mean equinox, t minutes after the epoch.
func (p *Propagator) inertial(t float64) (position, velocity vector, err error) {
	if p.err != nil {
		return position, velocity, p.err
	}

	// Secular gravity and drag.
	anomaly := p.anomaly.at(t)
	shift := p.perigeeDrag*t + p.anomalyDrag*(cube(1+p.eta*math.Cos(anomaly))-p.cubeAtEpoch)
	anomaly += shift
	perigee := p.perigee.at(t) - shift
	node := p.node.at(t) + p.nodeDrag*t*t
	shrink := 1 - t*(p.c1+t*(p.d2+t*(p.d3+t*p.d4)))
	e := p.e0 - p.c4*t - p.c5*(math.Sin(anomaly)-p.sinM0)
	if !(shrink > 0 && e >= -0.001 && e < 1) {
		return position, velocity, ErrDecayed
	}
	a, e := p.a0*shrink*shrink, max(e, 1e-6)
	l := p.longitudeDrag
	argument := anomaly + perigee + p.n0*t*t*(l[0]+t*(l[1]+t*(l[2]+t*l[3])))

	// Long-period terms, on the eccentricity vector (ax, ay).
	sinPerigee, cosPerigee := math.Sincos(perigee)
	latus := a * (1 - e*e)
	ax, ay := e*cosPerigee, e*sinPerigee+p.longPeriodY/latus
	sinE, cosE := solveKepler(argument+p.longPeriodL*ax/latus, ax, ay)

	eCosE, eSinE := ax*cosE+ay*sinE, ax*sinE-ay*cosE
	beta := math.Sqrt(1 - ax*ax - ay*ay)
	latus = a * beta * beta
	r := a * (1 - eCosE)
	radial, transverse := ke*math.Sqrt(a)*eSinE/r, ke*math.Sqrt(latus)/r
	sinU := a / r * (sinE - ay - ax*eSinE/(1+beta))
	cosU := a / r * (cosE - ax + ay*eSinE/(1+beta))

	// Short-period terms.
	sin2U, cos2U := 2*sinU*cosU, 1-2*sinU*sinU
	theta2, n := p.theta*p.theta, ke/(a*math.Sqrt(a))
	byLatus, byLatus2 := k2/latus, k2/(latus*latus)
	r = r*(1-1.5*byLatus2*beta*(3*theta2-1)) + byLatus/2*(1-theta2)*cos2U
	if !(r >= 1) {
		return position, velocity, ErrDecayed
	}
	radial -= n * byLatus * (1 - theta2) * sin2U
	transverse += n * byLatus * ((1-theta2)*cos2U + 1.5*(3*theta2-1))
	sinU, cosU = math.Sincos(math.Atan2(sinU, cosU) - byLatus2/4*(7*theta2-1)*sin2U)
	sinNode, cosNode := math.Sincos(node + 1.5*byLatus2*p.theta*sin2U)
	sinI, cosI := math.Sincos(p.i0 + 1.5*byLatus2*p.theta*p.sinI*cos2U)

	toNode, inPlane := vector{cosNode, sinNode, 0}, vector{-sinNode * cosI, cosNode * cosI, sinI}
	up := toNode.times(cosU).plus(inPlane.times(sinU))
	ahead := inPlane.times(cosU).minus(toNode.times(sinU))
	return up.times(r * modelRadiusKm), up.times(radial).plus(ahead.times(transverse)).times(modelRadiusKm / 60), nil
}

// solveKepler finds the eccentric anomaly plus the argument of perigee by
// Newton's method, and returns its sine and cosine.
func solveKepler(mean, ax, ay float64) (sin, cos float64) {
	mean -= 2 * math.Pi * math.Floor(mean/(2*math.Pi))
	angle := mean
	for range 10 {
		sin, cos = math.Sincos(angle)
		step := (mean - ay*cos + ax*sin - angle) / (1 - ax*cos - ay*sin)
		if math.Abs(step) < 1e-12 {
			break
		}
		angle += max(-0.95, min(0.95, step))
	}
	return sin, cos
}

func square(x float64) float64 { return x * x }
func cube(x float64) float64   { return x * x * x }
