//! What a caller may do. Every request for data, on either front, becomes a plan through a
//! [`Caller`], so this is the one place where permissions on stores are checked.

use std::{sync::Arc, time::Duration};

use ledgerline_model::access::{Permission, Right};
use ledgerline_model::explain::Origin;
use ledgerline_model::timer::Setter;
use ledgerline_model::{
    AppId, Date, Invalid, Op, Operation, Read, ReadRequest, Rejection, Timestamp, Topology,
    Transaction, TxnId, limits,
};
use ledgerline_protocol::{
    CommitPlan, Credential, DateQuestion, MissingStore, PinOrder, ReadPlan, Request, TxnKey,
};
use tokio::time::Instant;

use crate::auth::denial::Denial;
use crate::auth::lease::Lease;

/// The default is every caller of a cluster without authentication.
#[derive(Clone, Debug, Default)]
pub struct Caller {
    pub app: AppId,
    /// `None` allows everything.
    pub permissions: Option<Arc<[Permission]>>,
    /// Of its token, if that is in the registry and so can be revoked.
    pub hash: Option<Arc<str>>,
    /// Of that entry in the registry, by which a decision group's leader checks it again.
    pub credential: Option<Credential>,
    /// Which token that is and whose, whichever application the request is for.
    pub setter: Option<Setter>,
    pub lease: Lease,
    /// An administrator has said whose ids the request means.
    pub names_its_app: bool,
}

/// What a route, or a kind of call on a stream, asks of a caller's token.
#[derive(Clone, Copy, Debug)]
pub enum Need {
    /// `metrics`, `monitor` or `admin`.
    Metrics,
    /// Any permission but `metrics`: the token of an application or of an operator.
    Member,
    /// A permission on some store.
    Data,
    /// The permission to read some store.
    Read,
    /// The permission to read some store, or a prefix in it.
    Follow,
    /// To give an id an outcome, which is a write to the decision log: that, or `admin`.
    Resolve,
    /// `monitor` or `admin`.
    Monitor,
    Admin,
    /// No permission will do. It is for changes that would outlast the revoking of a token.
    Root,
}

impl Caller {
    pub fn commit(
        &self,
        topology: &Topology,
        txn: &Transaction,
        origin: Origin,
    ) -> Result<Request, Denial> {
        self.may(Need::Data)?;
        let plan = match CommitPlan::with_setter(topology, self.app, self.setter, txn) {
            Ok(plan) => plan,
            Err(invalid) => return Ok(MissingStore::in_commit(topology, txn, invalid)?),
        };
        for (index, op) in txn.ops.iter().enumerate() {
            self.may_apply(op).map_err(|lack| Rejection::Forbidden(lack.within("ops", index)))?;
        }
        self.may_read(txn.basis.as_ref().map_or(&[], |basis| &basis.reads))?;
        let token = self.credential.map(|it| it.tag);
        let origin = (origin != Origin::default()).then(|| Arc::new(origin));
        self.is_verified().map(|()| Request::Commit(CommitPlan { token, origin, ..plan }))
    }

    pub fn read(&self, topology: &Topology, request: &ReadRequest) -> Result<Request, Denial> {
        self.may(Need::Data)?;
        let plan = match ReadPlan::new(topology, request) {
            Ok(plan) => plan,
            Err(invalid) => return Ok(MissingStore::in_reads(topology, &request.reads, invalid)?),
        };
        self.may_read(&request.reads)?;
        self.is_verified().map(|()| Request::Read(plan))
    }

    pub fn pin(
        &self,
        name: String,
        ttl_s: u32,
        snapshot: Option<Timestamp>,
        began: Option<Timestamp>,
    ) -> Result<Request, Denial> {
        self.may(Need::Read)?;
        let order = PinOrder { app: self.app, name, ttl_s, snapshot };
        order.check()?;
        self.is_verified().map(|()| match began {
            Some(began) => Request::PinBegun(order.into(), began),
            None => Request::Pin(order.into()),
        })
    }

    pub fn timestamp_at(&self, date: Date) -> Result<Request, Denial> {
        self.may(Need::Member).map(|()| Request::Date(DateQuestion::TimestampAt(date.unix_s())))
    }

    /// Asking about an id needs no particular store, because the id is the application's own. Nor
    /// does it need the catalog: an outcome must be obtainable whenever its decision group is up.
    pub fn lookup(&self, id: TxnId) -> Result<Request, Denial> {
        self.may(Need::Member).map(|()| Request::Lookup(TxnKey { id, app: self.app }))
    }

    /// A token that cannot commit has no transactions of its own. To cancel an id among them would
    /// tell an operator "cancelled" about what may be another application's completed sale.
    pub fn resolve(&self, id: TxnId) -> Result<Request, Denial> {
        self.may(Need::Resolve)?;
        if !self.names_its_app && self.may(Need::Data).is_err() {
            let problem = "has no ids of its own: name the application with `--as-app`, or in the \
                header `Ledgerline-App`";
            return Err(Rejection::Forbidden(Invalid::new("token", problem)).into());
        }
        // Without authentication there is only one application.
        let is_admin = self.app != AppId::default() && self.has(|it| *it == Permission::Admin);
        let txn = TxnKey { id, app: self.app };
        let request = if is_admin { Request::ResolveAsAdmin } else { Request::Resolve };
        Ok(request(txn, self.credential))
    }

    /// For the change feed of these stores, or of all that it [`reads`](Self::reads), within a prefix that may be empty.
    pub fn may_follow(&self, stores: &[String], prefix: &str) -> Result<(), Denial> {
        self.may(Need::Follow)?;
        let covers =
            |it: &Permission| it.store().is_some_and(|own| it.allows(Right::Read, own, prefix));
        if !self.has(covers) {
            let problem = "must begin with a prefix that the token may read";
            return Err(Rejection::Forbidden(Invalid::new("partition_prefix", problem)).into());
        }
        let allowed = stores.iter().try_for_each(|store| self.on(Right::Read, store, prefix));
        allowed.map_err(|lack| Rejection::Forbidden(Invalid { field: "stores".into(), ..lack }))?;
        self.is_verified()
    }

    /// Whether it may read every partition or account of the store that begins so.
    pub fn reads(&self, store: &str, prefix: &str) -> bool {
        self.has(|it| it.allows(Right::Read, store, prefix))
    }

    /// Whether it may be shown the partition's name and keys. An operator sees them among the locks too.
    pub fn may_see(&self, store: &str, partition: &str) -> bool {
        self.reads(store, partition) && self.is_verified().is_ok()
            || self.may(Need::Monitor).is_ok()
    }

    /// Whoever knows an id of its own application can cancel it. A token that is kept to a prefix must not learn others'.
    pub fn may_see_its_applications_ids(&self) -> bool {
        !self
            .permissions
            .iter()
            .flat_map(|it| it.iter())
            .any(|it| matches!(it, Permission::Within { .. }))
    }

    /// Only orders need a verified token here. Status is most wanted when the catalog is down.
    pub fn may(&self, need: Need) -> Result<(), Denial> {
        self.lease.is_unrevoked()?;
        if !self.has(|permission| need.is_met_by(permission)) {
            return Err(Rejection::Forbidden(Invalid::new("token", need.wanted())).into());
        }
        if matches!(need, Need::Admin) { self.is_verified() } else { Ok(()) }
    }

    fn is_verified(&self) -> Result<(), Denial> {
        self.lease.is_verified(Instant::now())
    }

    fn may_read(&self, reads: &[Read]) -> Result<(), Rejection> {
        reads.iter().enumerate().try_for_each(|(index, Read { store, query })| {
            let allowed = self.on(Right::Read, store, query.partition());
            allowed.map_err(|lack| Rejection::Forbidden(lack.within("reads", index)))
        })
    }

    fn may_apply(&self, Op { store, action }: &Op) -> Result<(), Invalid> {
        action.needs(|right, name| self.on(right, store, name))?;
        let mut later = action.later().iter().enumerate();
        later.try_for_each(|(index, op)| self.may_apply(op).map_err(|it| it.within("ops", index)))
    }

    /// `name` is a partition or an account. The empty one stands for the whole store.
    fn on(&self, right: Right, store: &str, name: &str) -> Result<(), Invalid> {
        if self.has(|it| it.allows(right, store, name)) {
            return Ok(());
        }
        let (widest, right) = (right.widest().as_str(), right.as_str());
        let mut problem = format!("needs the permission `{widest}:{store}`");
        if !name.is_empty() && self.has(|it| matches!(it, Permission::Within { .. })) {
            problem += &format!(", or `{right}:{store}:PREFIX` with a prefix of `{name:.64}`");
        }
        Err(Invalid::new("store", problem))
    }

    fn has(&self, wanted: impl Fn(&Permission) -> bool) -> bool {
        self.permissions.as_ref().is_none_or(|permissions| permissions.iter().any(wanted))
    }
}

impl Need {
    fn is_met_by(self, permission: &Permission) -> bool {
        use Permission::{Admin, Metrics, Monitor};
        match self {
            Self::Root => false,
            Self::Metrics => matches!(permission, Metrics | Monitor | Admin),
            Self::Member => *permission != Metrics,
            Self::Data => permission.store().is_some(),
            Self::Read => matches!(permission, Permission::Read(_)),
            Self::Follow => matches!(
                permission,
                Permission::Read(_) | Permission::Within { right: Right::Read, .. }
            ),
            Self::Resolve => permission.store().is_some() || *permission == Admin,
            Self::Monitor => matches!(permission, Monitor | Admin),
            Self::Admin => *permission == Admin,
        }
    }

    fn wanted(self) -> &'static str {
        match self {
            Self::Root => "must be the root token",
            Self::Metrics => "needs the permission `metrics`",
            Self::Member => "needs a permission on a store, or `monitor`",
            Self::Data => "needs a permission on a store",
            Self::Read | Self::Follow => "needs the permission to read a store",
            Self::Resolve => "needs a permission on a store, or `admin`",
            Self::Monitor => "needs the permission `monitor`",
            Self::Admin => "needs the permission `admin`",
        }
    }
}

/// A request's `timeout_ms`, checked.
pub fn timeout(ms: Option<u32>) -> Result<Duration, Invalid> {
    let timeout = ms.map_or(limits::TIMEOUT_DEFAULT, |ms| Duration::from_millis(ms.into()));
    if timeout.is_zero() || timeout > limits::TIMEOUT {
        let problem = format!("must be from 1 to {}", limits::TIMEOUT.as_millis());
        return Err(Invalid::new("timeout_ms", problem));
    }
    Ok(timeout)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn a_token_that_may_have_been_revoked_sees_no_names_unless_it_is_an_operators() {
        let sees = |permission: &str| {
            let lease = Lease::until(Instant::now() + Duration::from_secs(3_600));
            let permissions = Some([permission.parse().unwrap()].into());
            let caller = Caller { permissions, lease, ..Caller::default() };
            let verified = caller.may_see("seats", "gala/A");
            caller.lease.renew(Instant::now());
            let lapsed = caller.may_see("seats", "gala/A");
            caller.lease.revoke();
            [verified, lapsed, caller.may_see("seats", "gala/A")]
        };
        assert_eq!(sees("read:seats:gala/"), [true, false, false]);
        assert_eq!(sees("read:seats:opera/"), [false; 3]);
        assert_eq!(sees("monitor"), [true, true, false]);
    }
}
