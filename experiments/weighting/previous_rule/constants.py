"""The constants of the default rule. journal/weighting-rule.md and cliques.md have the effect of each."""

from typing import NamedTuple


class AdaptiveConstants(NamedTuple):
    """The same for every federation. Penalties are in units of the noise level."""

    near_ratio: float = 1.6
    """Number of candidates chosen by distance, as a multiple of `neighbor_count`."""
    aligned_ratio: float = 0.6
    """Number of candidates chosen by their alignment with the update, likewise."""
    shortlist_age_factor: float = 0.2
    """Relative increase of a candidate's distance per fleet pass of age, when choosing by distance."""
    denoising: float = 1.1
    """Multiple of a candidate's residual that is removed from its sketch.

    Above 1, since the candidate's cloud model also holds some of its noise. At 1.3, types merge.
    """

    variance_penalty: float = 1.0
    overfit_penalty: float = 1.9
    """Added to `variance_penalty` with a full shortlist, which can fit the client's own noise."""
    low_dimension_penalty: float = 70.0
    """Added to `overfit_penalty`, after division by the effective dimension of the updates."""
    low_noise_penalty: float = 1.0
    """Per factor of e by which a candidate's noise is below the fleet's: its training adds little."""
    distance_penalty: float = 0.1
    age_penalty: float = 0.16
    """Per fleet pass since the candidate received the model that it trained from."""
    reciprocity_penalty: float = 3.0
    """Per unit of the candidate's neighbor weight that is on the client itself."""
    max_reciprocal_share: float = 0.5
    """The penalty stops growing here, since the members of a small group must depend on each other."""

    extrapolation: float = 1.2
    """Fraction of the update by which the blend aims beyond the upload."""
    significance: float = 0.8
    """Standard deviations by which a cosine with the update must exceed 0 to count as evidence."""
    low_dimension_significance: float = 3.0
    """Added to `significance`, after division by the square root of the effective dimension."""
    initial_gain: float = 5.0
    gain_growth: float = 3.0
    max_gain: float = 30.0

    fusion_strength: float = 0.5
    """Length of the step toward other clients, in standard deviations of the noise, for a lone client."""
    fusion_ratio: float = 0.1
    """Number of candidates that this step goes to, as a multiple of `neighbor_count`."""
    max_fusion_distance: float = 400.0
    """Multiple of the noise level beyond which a squared distance is certainly not accumulated noise."""

    order_tolerance: float = 1.5
    """A neighbor weighs at least as much as any whose squared distance is this many times larger."""
    deviation_significance: float = 1.5
    """Standard deviations by which an update must exceed the others to raise the self weight."""
    outlier_ratio: float = 2.3
    """Multiple of the noise level beyond which an upload's residual is the client's own signal."""
    moving_outlier_ratio: float = 4.0
    """Replaces `outlier_ratio` while the updates point to other clients."""
