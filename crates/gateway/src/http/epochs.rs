//! The changes that the network has made, and new ones. Both prove themselves, so neither needs a token.

use std::sync::Arc;

use axum::{
    Extension, Json,
    extract::{Request, State},
    http::StatusCode,
    response::Response,
};
use tollway_node::epochs::inquiries::{Inquiries, Verdict};
use tollway_protocol::{
    Code,
    access::Scope,
    api::{EPOCH_HEADER, EPOCHS_MAX, Epochs, EpochsQuery, Hex, NEWEST_EPOCH_HEADER, NewChange},
    limits::CHANGE_BYTES_MAX,
};

use super::{
    Api, Parameters,
    access::Reader,
    problem::{NoParameters, Problems, malformed},
    transfers::{in_time, receive},
};
use crate::{Rejection, quota::Holder};

/// The epochs: each change of rules, validators or operators, with its proof
///
/// An answer lists at most 16. Verify each against the one before, starting from genesis.
#[utoipa::path(
    get, path = "/v1/epochs", params(EpochsQuery),
    responses((status = 200, description = "Those that the node knows", body = Epochs), Problems),
)]
pub(super) async fn epochs(
    State(api): State<Api>,
    Parameters(query): Parameters<EpochsQuery>,
) -> Json<Epochs> {
    let node = &api.gateway.node;
    // The block comes first, so that its epoch is among those listed.
    let chain = node.blocks();
    let latest = chain.ordered().and_then(|header| chain.commit_at(header.height));
    let mut rest = node.spec.epochs().skip(query.from.unwrap_or(0) as usize);
    let epochs = rest.by_ref().take(EPOCHS_MAX).map(|epoch| epoch.as_ref().into()).collect();
    let latest = latest.filter(|_| rest.next().is_none());
    let mark_path = latest.as_ref().and_then(|commit| commit.block.compact().mark_path()).map(Hex);
    Json(Epochs { epochs, latest: latest.map(|commit| Hex(commit.finality)), mark_path })
}

/// Submit a change that a quorum of operators has approved
///
/// The node passes it to each leader until one records it. `/v1/epochs` shows when that has happened.
///
/// Leave the approvals out of a `dry_run`, or the node could submit the change. A private node then needs a
/// token with the scope `metrics`, or an `approval_proof`.
#[utoipa::path(
    post, path = "/v1/changes", request_body = NewChange,
    responses((status = 202, description = "The change is valid"), Problems),
)]
pub(super) async fn change(
    State(api): State<Api>,
    _: NoParameters,
    holder: Holder,
    reader: Result<Reader, Rejection>,
    Extension(inquiries): Extension<Arc<Inquiries>>,
    request: Request,
) -> Result<StatusCode, Rejection> {
    let (mut head, body) = request.into_parts();
    let throttle = head.extensions.remove().unwrap_or_default();
    // Hexadecimal doubles it, and the rest is room for spaces.
    let bytes = in_time(receive(&api, &holder, body, 3 * CHANGE_BYTES_MAX), throttle).await??;
    let NewChange { change, dry_run, approval_proof } =
        serde_json::from_slice(&bytes).map_err(malformed)?;
    let notice = change.0.change.check_notice(api.gateway.node.spec.k());
    notice.map_err(|error| Rejection::because(Code::BadChange, error.to_string()))?;
    if dry_run {
        // The answer tells which validators are down. An approval or its proof shows that an operator is asking.
        let proof = approval_proof.map(|Hex(proof)| proof);
        if change.0.approvals.is_empty() && proof.is_none() {
            reader?.require(Scope::Metrics)?;
        }
        return match api.gateway.node.judge_change(change.0, proof, &inquiries).await {
            Verdict::Safe => Ok(StatusCode::ACCEPTED),
            Verdict::Risk(risk) => Err(Rejection::because(Code::BadChange, risk)),
            Verdict::CannotTell => Err(api.gateway.rejections.retry(Code::NotReady)),
        };
    }
    let offered = api.gateway.node.offer_change(change.0).await;
    offered.map_err(|error| Rejection::because(Code::BadChange, error))?;
    Ok(StatusCode::ACCEPTED)
}

/// Tells clients of a change without their asking.
pub(super) async fn announce(State(api): State<Api>, mut response: Response) -> Response {
    let node = &api.gateway.node;
    let newest = node.spec.boundaries().count();
    if newest > 0 {
        let height = node.blocks().ordered().map(|header| header.height).unwrap_or_default();
        response.headers_mut().insert(NEWEST_EPOCH_HEADER, newest.into());
        response.headers_mut().insert(EPOCH_HEADER, node.spec.epoch_at(height).number().into());
    }
    response
}
